"""Notices that all nodes have restarted on old disks, which they cannot tell from a power loss."""

from ._errors import TidemarkError
from ._history_check import check_history
from .v1 import directory_pb2


class RollbackDetector:
    """Presents the latest history that the client has seen. The node decides whether the cluster has lost it."""

    def __init__(self) -> None:
        self._cluster_id = ""
        self._seen = directory_pb2.History()
        self._is_check_required = self._is_rolled_back = False

    def create_request(self) -> directory_pb2.GetTopologyRequest:
        return directory_pb2.GetTopologyRequest(seen_history=self._seen)

    def record_response(self, response: directory_pb2.GetTopologyResponse) -> None:
        self._cluster_id = self._cluster_id or response.topology.cluster_id
        if response.topology.cluster_id != self._cluster_id:
            return
        is_checked, seen = response.HasField("history_check"), self._seen
        check = response.history_check if is_checked else check_history(response, seen)
        history, is_earlier_release = check.history, not is_checked and not response.is_outdated
        self._is_rolled_back |= check.is_lost or (is_earlier_release and self._is_check_required)
        if history.expiration and (history.generation, history.expiration) > (seen.generation, seen.expiration):
            self._seen, self._is_check_required = history, check.is_required

    def get_error(self) -> TidemarkError | None:
        """Returns the error of all calls after a rollback."""
        if not self._is_rolled_back:
            return None
        message = "the cluster has restarted on old or empty disks, and has lost its later writes"
        return TidemarkError("history_collected", f"{message}; connect again to accept the loss")
