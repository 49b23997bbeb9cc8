const minMs = 3000;
const maxMs = 600_000;
/** An idle watch has a few cursors a second, so the timeout returns to minMs within seconds. */
const decayPerCursor = 0.8;

/**
 * The time for which a watch waits for one message. It is twice the longest recent wait, so it doubles whenever it expires
 * on a stream that the node has answered.
 * gRPC shows no partial message, and keepalives queue behind a large one, which a fixed timeout would repeat forever.
 * A pause of the node or of this process looks the same, but only a slow message keeps the cursor from advancing.
 */
export class ReceiveTimeout {
  durationMs = minMs;

  recordWait(waitMs: number): void {
    this.durationMs = Math.min(Math.max(this.durationMs, 2 * Math.min(waitMs, this.durationMs)), maxMs);
  }

  recordNewCursor(): void {
    this.durationMs = Math.max(minMs, this.durationMs * decayPerCursor);
  }
}
