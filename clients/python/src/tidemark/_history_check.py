"""Makes the history check that nodes of release 0.6 lack.

It follows hlc.History.HasLost, and ends with the support of those nodes.
"""

from .v1 import directory_pb2

# A restart of the cluster time adds less than this to its age_floor.
_MAX_FLOOR_OFFSET_NANOSECONDS = 1 << 16


def check_history(
    response: directory_pb2.GetTopologyResponse, seen: directory_pb2.History
) -> directory_pb2.HistoryCheck:
    """Returns the answer that the node of response would give to seen."""
    topology = response.topology
    if not topology.restarts:
        return directory_pb2.HistoryCheck(is_lost=seen.expiration != 0 and _has_lost_without_lineage(response, seen))
    present = directory_pb2.History(
        generation=topology.generation,
        expiration=0 if topology.is_clock_estimated else topology.age_expiration,
        lineage=[restart.age_floor for restart in (*topology.unrecorded_restarts, *topology.restarts)],
        complete_from=topology.restarts[0].age_floor,
    )
    is_lost = seen.expiration != 0 and _has_lost(present, seen, is_live=topology.age_clock < present.expiration)
    return directory_pb2.HistoryCheck(is_lost=is_lost, history=present)


def _has_lost_without_lineage(response: directory_pb2.GetTopologyResponse, seen: directory_pb2.History) -> bool:
    """A node of release 0.5 reports only its time and its last floor."""
    topology = response.topology
    if topology.generation != seen.generation:
        return (
            topology.generation < seen.generation and not response.is_outdated and topology.age_clock > seen.expiration
        )
    return (
        not topology.is_clock_estimated
        and seen.lineage[-1] + _MAX_FLOOR_OFFSET_NANOSECONDS <= topology.age_floor < seen.expiration
    )


def _has_lost(present: directory_pb2.History, seen: directory_pb2.History, is_live: bool) -> bool:
    is_behind = (present.generation, present.lineage[-1]) < (seen.generation, seen.lineage[-1])
    if is_behind and is_live and present.lineage[-1] not in seen.lineage:
        return True
    return present.generation == seen.generation and (_lacks_restart(present, seen) or _lacks_restart(seen, present))


def _lacks_restart(history: directory_pb2.History, other: directory_pb2.History) -> bool:
    """Reports whether other has a restart in the period for which history has all."""
    start, end = history.complete_from - _MAX_FLOOR_OFFSET_NANOSECONDS, max(history.expiration, history.lineage[-1])
    return any(start < floor < end and floor not in history.lineage for floor in other.lineage)
