"""The client's own bound for reads with a staleness.

A node cannot notice a pause that stops both its clocks, and then measures a staleness from the start of the pause.
The client's monotonic clock has run on, so it refuses such an answer. A new client has only its wall clock for that.
"""

import time

from ._call import Call
from ._rollback import RollbackDetector
from .v1 import directory_pb2, kv_pb2, types_pb2

# Two nodes' clocks can differ by this much, and the cluster time can run this much slower or faster than the client's.
_TOLERANCE_SECONDS = 1
_RATE_ERROR = 0.04
# A node whose liveness lasts until this long after a sample has had the time from the system group since.
_CONFIRMATION_SECONDS = 4
# While the cluster time is being corrected, time_of_day_floor rises within this interval.
_MAX_CORRECTION_GAP_SECONDS = 120


def _measure_wall_lead(topology: types_pb2.Topology) -> float:
    """Returns the lead over the cluster time. If that may be ahead, a larger one over the node's wall clock counts."""
    pending_lead = topology.time_of_day_offset.ToNanoseconds() / 1e9
    lead = time.time() - topology.clock / 1e9 - pending_lead
    correction_age = (topology.age_expiration - topology.time_of_day_floor) / 1e9
    if lead < -_TOLERANCE_SECONDS or correction_age < _MAX_CORRECTION_GAP_SECONDS:
        return max(lead, lead + pending_lead - topology.excess_clock_offset.ToNanoseconds() / 1e9)
    return lead


class ClusterClock:
    """A lower bound of the cluster time. All times are seconds, and local times are those of time.monotonic."""

    def __init__(self) -> None:
        self.rollback = RollbackDetector()
        self._sampled_time = self._local_time = 0.0
        self._age_floor = -1
        self._wall_lead = 0.0
        """The part of _sampled_time that comes from the wall clock of this client."""
        self._node_offset = 0.0
        """The last node's clock less the local time. It is no bound, because that node may be outdated."""
        self._lagging_times: dict[int, float] = {}
        """The first sample of each node since the last one of any node that agreed with the bound."""

    def record_sample(self, response: directory_pb2.GetTopologyResponse, local_time: float) -> None:
        """Lowers the bound only if the cluster time itself has lost time, as in a downtime of all system voters."""
        topology, sampled_time = response.topology, response.topology.age_clock / 1e9
        self.rollback.record_response(response)
        if topology.clock:
            self._node_offset = topology.clock / 1e9 - local_time
        if not self._sampled_time and topology.age_expiration:
            wall_lead = _measure_wall_lead(topology)
            if wall_lead > _TOLERANCE_SECONDS:
                self._sampled_time, self._local_time = sampled_time + wall_lead, local_time
                self._age_floor, self._wall_lead = topology.age_floor, wall_lead
        if response.is_outdated or not sampled_time:
            return
        lag = self._compute_bound(local_time) - sampled_time
        if lag > _TOLERANCE_SECONDS and topology.age_floor <= self._age_floor:
            first_time = self._lagging_times.setdefault(topology.node_id, sampled_time)
            if max(sampled_time, topology.age_expiration / 1e9) < first_time + _CONFIRMATION_SECONDS:
                return
        self._lagging_times.clear()
        if not 0 < lag <= _TOLERANCE_SECONDS:
            self._sampled_time, self._local_time = sampled_time, local_time
        self._age_floor, self._wall_lead = topology.age_floor, 0

    def check_call(self, call: Call, reply: kv_pb2.Reply) -> types_pb2.Error | None:
        """Applies check_reply to a read with a staleness, unless a cursor has chosen its timestamp."""
        plan = call.plan
        if plan is None or plan.staleness_seconds is None or (call.request and call.request.scan.cursor):
            return None
        return self.check_reply(reply, plan.staleness_seconds, call.deadline - plan.timeout)

    def check_reply(self, reply: kv_pb2.Reply, staleness_seconds: float, start_time: float) -> types_pb2.Error | None:
        """Returns an error if the read that began at start_time is older than its staleness allows."""
        read_timestamp = reply.get.read_timestamp or reply.scan.read_timestamp
        read_timestamp = read_timestamp or reply.count.read_timestamp or reply.aggregate.read_timestamp
        age = self._compute_bound(start_time) - read_timestamp / 1e9
        if age <= staleness_seconds + _TOLERANCE_SECONDS:
            return None
        message = f"a node answered with data from {age:.1f} s ago, expected at most {staleness_seconds} s"
        return types_pb2.Error(code="unavailable", message=f"{message}; its clocks may have stopped in a pause")

    def estimate_timestamp(self, local_time: float) -> int:
        """Returns the cluster time in nanoseconds, or 0 before the first topology."""
        offset = self._sampled_time - self._wall_lead - self._local_time if self._sampled_time else self._node_offset
        return round((local_time + offset) * 1e9) if offset else 0

    def _compute_bound(self, local_time: float) -> float:
        elapsed = local_time - self._local_time
        return self._sampled_time + elapsed - _RATE_ERROR * abs(elapsed) if self._sampled_time else 0
