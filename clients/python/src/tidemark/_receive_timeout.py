"""The time for which a watch waits for one message."""

_MIN_SECONDS = 3.0
_MAX_SECONDS = 600.0
# An idle watch has a few cursors a second, so the timeout returns to _MIN_SECONDS within seconds.
_DECAY_PER_CURSOR = 0.8


class ReceiveTimeout:
    """Is twice the longest recent wait, so it doubles whenever it expires on a stream that the node has answered.

    gRPC shows no partial message, and keepalives queue behind a large one, which a fixed timeout would repeat forever.
    A pause of the node or of this process looks the same, but only a slow message keeps the cursor from advancing.
    """

    def __init__(self) -> None:
        self.seconds = _MIN_SECONDS

    def record_wait(self, wait_seconds: float) -> None:
        self.seconds = min(max(self.seconds, 2 * min(wait_seconds, self.seconds)), _MAX_SECONDS)

    def record_new_cursor(self) -> None:
        self.seconds = max(_MIN_SECONDS, self.seconds * _DECAY_PER_CURSOR)
