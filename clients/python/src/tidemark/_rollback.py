"""Notices that all nodes have restarted on old disks, which they cannot tell from a power loss."""

from collections.abc import Iterable
from itertools import pairwise

from ._errors import TidemarkError
from .v1 import types_pb2

# A restart of the cluster time adds less than this to its age_floor.
_MAX_FLOOR_OFFSET_NANOSECONDS = 1 << 16


def _has_restart_below(restarts: Iterable[types_pb2.TimeRestart], expiration: int, floor: int) -> bool:
    """Ignores the restart with floor, and those before it."""
    return any(
        restart.age_floor != floor
        and restart.step_start > floor - _MAX_FLOOR_OFFSET_NANOSECONDS
        and 0 < restart.age_floor < expiration
        for restart in restarts
    )


def _list_earlier_marks(topology: types_pb2.Topology) -> list[tuple[int, int]]:
    """Each ends where the next restart can begin at the earliest. Only unrecorded_restarts can have gaps."""
    return [(restart.step_start, restart.age_floor) for restart in topology.unrecorded_restarts] + [
        (following.age_floor - _MAX_FLOOR_OFFSET_NANOSECONDS, restart.age_floor)
        for restart, following in pairwise(topology.restarts)
    ]


class RollbackDetector:
    """A restart on current disks sets age_floor to at least every age_expiration that any node has reported."""

    def __init__(self) -> None:
        self._marks: dict[tuple[str, int], tuple[int, int]] = {}
        """The highest age_expiration of each cluster ID and generation, with its age_floor."""
        self._earlier_marks: dict[tuple[str, int], list[tuple[int, int]]] = {}
        """The marks of the restarts before that of each entry of _marks."""
        self._is_rolled_back = False

    def record_topology(self, topology: types_pb2.Topology, is_outdated: bool) -> None:
        key = topology.cluster_id, topology.generation
        expiration, floor = self._marks.get(key, (0, 0))
        restarts = (*topology.restarts, *topology.unrecorded_restarts)
        self._is_rolled_back |= _has_restart_below(restarts, expiration, floor) or self._has_diverged(topology, key)
        if not topology.restarts and not topology.is_clock_estimated:  # An earlier release lists no restarts.
            self._is_rolled_back |= floor + _MAX_FLOOR_OFFSET_NANOSECONDS <= topology.age_floor < expiration
        if not is_outdated:
            self._is_rolled_back |= self._has_generation_decreased(topology)
        if topology.age_expiration > expiration:
            self._marks[key] = topology.age_expiration, topology.age_floor
            self._earlier_marks[key] = _list_earlier_marks(topology)

    def _has_diverged(self, topology: types_pb2.Topology, key: tuple[str, int]) -> bool:
        """Exposes a rollback whose restart is below the floor of the mark of key."""
        return any(_has_restart_below(topology.restarts, *mark) for mark in self._earlier_marks.get(key, ()))

    def _has_generation_decreased(self, topology: types_pb2.Topology) -> bool:
        """A node that has only missed a recovery has not diverged, and has no restart and heartbeat after the mark."""
        return any(
            cluster_id == topology.cluster_id
            and generation > topology.generation
            and (
                self._has_diverged(topology, (cluster_id, generation))
                or (
                    (topology.age_expiration or topology.age_clock) > expiration
                    and (not topology.restarts or topology.restarts[-1].step_start > floor)
                )
            )
            for (cluster_id, generation), (expiration, floor) in self._marks.items()
        )

    def get_error(self) -> TidemarkError | None:
        """Returns the error of all calls after a rollback."""
        if not self._is_rolled_back:
            return None
        message = "the cluster has restarted on old or empty disks, and has lost its later writes"
        return TidemarkError("history_collected", f"{message}; connect again to accept the loss")
