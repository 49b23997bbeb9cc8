"""Notices that all nodes have restarted on old disks, which they cannot tell from a power loss."""

from ._errors import TidemarkError
from .v1 import types_pb2

# A restart of the cluster time adds less than this to its age_floor.
_MAX_FLOOR_OFFSET_NANOSECONDS = 1 << 16


class RollbackDetector:
    """A restart on current disks sets age_floor to at least every age_expiration that any node has reported."""

    def __init__(self) -> None:
        self._marks: dict[tuple[str, int], tuple[int, int]] = {}
        """The highest age_expiration of each cluster ID and generation, with its age_floor."""
        self._is_rolled_back = False

    def record_topology(self, topology: types_pb2.Topology, is_outdated: bool) -> None:
        key = topology.cluster_id, topology.generation
        expiration, floor = self._marks.get(key, (0, 0))
        for restart in (*topology.restarts, *topology.unrecorded_restarts):
            is_later = restart.age_floor != floor and restart.step_start > floor - _MAX_FLOOR_OFFSET_NANOSECONDS
            self._is_rolled_back |= is_later and 0 < restart.age_floor < expiration
        if not topology.restarts and not topology.is_clock_estimated:  # An earlier release lists no restarts.
            self._is_rolled_back |= floor + _MAX_FLOOR_OFFSET_NANOSECONDS <= topology.age_floor < expiration
        if not is_outdated:
            self._is_rolled_back |= self._has_generation_decreased(topology)
        if topology.age_expiration > expiration:
            self._marks[key] = topology.age_expiration, topology.age_floor

    def _has_generation_decreased(self, topology: types_pb2.Topology) -> bool:
        """Requires a restart and a heartbeat after the mark, unlike those of a node that has missed a recovery."""
        return any(
            cluster_id == topology.cluster_id
            and generation > topology.generation
            and (topology.age_expiration or topology.age_clock) > expiration
            and (not topology.restarts or topology.restarts[-1].step_start > floor)
            for (cluster_id, generation), (expiration, floor) in self._marks.items()
        )

    def get_error(self) -> TidemarkError | None:
        """Returns the error of all calls after a rollback."""
        if not self._is_rolled_back:
            return None
        message = "the cluster has restarted on old or empty disks, and has lost its later writes"
        return TidemarkError("history_collected", f"{message}; connect again to accept the loss")
