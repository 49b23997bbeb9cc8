const minMs = 3000;
const maxMs = 600_000;
/** An idle watch has a few messages a second, so the timeout halves within minutes. */
const decayPerMessage = 0.999;

/**
 * The time for which a watch waits for one message. It is twice the longest recent wait, so it doubles whenever it expires
 * on a stream that the node has answered.
 * gRPC shows no partial message, and keepalives queue behind a large one, which a fixed timeout would repeat forever.
 */
export class ReceiveTimeout {
  durationMs = minMs;

  recordWait(waitMs: number): void {
    this.durationMs = Math.min(Math.max(minMs, 2 * waitMs, this.durationMs * decayPerMessage), maxMs);
  }
}
