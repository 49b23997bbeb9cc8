// Tests writeBatch, and the writes that follow one with an unknown outcome.

import assert from "node:assert/strict";
import { EventEmitter, on } from "node:events";
import { test, type TestContext } from "node:test";
import { Client, OutcomeUnknownError, type Write } from "@tidemark-db/client";

/** The parts of the client's Call that the tests use. */
interface Call {
  plan: unknown;
  reply: Promise<unknown>;
  recordLostReply(): void;
  setFailure(failure: { code: string; message: string; timestamp?: bigint }): void;
}

async function connectClient(t: TestContext): Promise<Client> {
  const client = await Client.connect([process.env.PLAINTEXT_ADDRESS!], { timeoutMs: 30_000 });
  t.after(() => client.close());
  return client;
}

/** Passes all writes to takeCall instead of a gateway, until t.mock.restoreAll. */
function interceptWrites(t: TestContext, client: Client): { takeCall: () => Promise<Call>; submitCall: (call: Call) => Promise<unknown> } {
  const { router } = client as unknown as { router: { submitCall: (call: Call) => Promise<unknown> } };
  const submitCall = router.submitCall.bind(router);
  const emitter = new EventEmitter();
  const calls = on(emitter, "call") as AsyncIterator<[Call], [Call]>;
  t.mock.method(router, "submitCall", (call: Call) => {
    if (call.plan) return submitCall(call);
    emitter.emit("call", call);
    return call.reply;
  });
  return { takeCall: async () => (await calls.next()).value[0], submitCall };
}

function loseReply(call: Call): void {
  call.recordLostReply();
  call.setFailure({ code: "unavailable", message: "the test closed the connection" });
}

await test("writeBatch copies all buffers before it returns", async (t) => {
  const client = await connectClient(t);
  const value = Buffer.from("old");
  const writes = Array.from({ length: 1001 }, (_, index) => ({ key: `copied/${index}`, value }));
  const results = client.writeBatch([...writes, { key: "copied/flag", value, isDelete: 1 } as unknown as Write]);
  value.write("new");
  const outcomes = (await results).map((result) => (typeof result === "bigint" ? "committed" : result.code));
  assert.deepEqual(outcomes, [...writes.map(() => "committed"), "invalid_argument"]);
  assert.equal((await client.get("copied/1000")).value?.toString(), "old");
});

await test("an unknown deletion delays writes for seconds", async (t) => {
  const client = await connectClient(t);
  const start = await client.put("delayed/1", "");
  const { takeCall } = interceptWrites(t, client);
  const deletion = client.deleteRange({ prefix: "delayed/", timeoutMs: 600_000 });
  loseReply(await takeCall());
  await assert.rejects(deletion, OutcomeUnknownError);
  t.mock.restoreAll();
  assert.ok((await client.put("delayed/1", "")) > start + 5_000_000_000n);
});

await test("the repeat of a partial deletion has its whole timeout", async (t) => {
  const client = await connectClient(t);
  const { takeCall } = interceptWrites(t, client);
  for (const codes of [["timestamp_refused", "outcome_unknown"], ["outcome_unknown"]]) {
    const deletion = client.deleteRange({ prefix: "partial/", timeoutMs: 600_000 });
    for (const code of codes) (await takeCall()).setFailure({ code, message: "the deletion passed its max_timestamp", timestamp: 1n });
    await assert.rejects(deletion, OutcomeUnknownError);
  }
  t.mock.restoreAll();
  await assert.rejects(client.put("partial/1", ""), { code: "unavailable", message: /an earlier write has an unknown outcome/ });
});

await test("a deletion that is refused at its timeout is unavailable", async (t) => {
  const client = await connectClient(t);
  const { takeCall } = interceptWrites(t, client);
  const rejection = assert.rejects(client.deleteRange({ prefix: "refused/" }), { code: "unavailable", message: /the deletion timed out/ });
  for (let call; (call = await Promise.race([takeCall(), rejection])); ) {
    call.setFailure({ code: "timestamp_refused", message: "the deletion passed its max_timestamp" });
  }
});

await test("a deletion cancels unknown writes concurrently", { timeout: 60_000 }, async (t) => {
  const client = await connectClient(t);
  const { takeCall, submitCall } = interceptWrites(t, client);
  const writes = Array.from({ length: 100 }, (_, index) => ({ key: `many/${index}`, value: "" }));
  const batch = client.writeBatch(writes);
  (await Promise.all(writes.map(takeCall))).forEach(loseReply);
  await batch;
  const deletion = client.deleteRange({ prefix: "many/" });
  const cancellations = await Promise.all(writes.map(takeCall));
  t.mock.restoreAll();
  await Promise.allSettled(cancellations.map(submitCall));
  assert.ok((await deletion) > 0n);
});
