"""The time for which a watch waits for one message."""

_MIN_SECONDS = 3.0
_MAX_SECONDS = 600.0
# An idle watch has a few messages a second, so the timeout halves within minutes.
_DECAY_PER_MESSAGE = 0.999


class ReceiveTimeout:
    """Is twice the longest recent wait, so it doubles whenever it expires on a stream that the node has answered.

    gRPC shows no partial message, and keepalives queue behind a large one, which a fixed timeout would repeat forever.
    """

    def __init__(self) -> None:
        self.seconds = _MIN_SECONDS

    def record_wait(self, wait_seconds: float) -> None:
        self.seconds = min(max(_MIN_SECONDS, 2 * wait_seconds, self.seconds * _DECAY_PER_MESSAGE), _MAX_SECONDS)
