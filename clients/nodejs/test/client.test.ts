import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { pipeline } from "node:stream";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";
import * as grpc from "@grpc/grpc-js";
import { Client, type CommitOptions, ConditionFailedError, OutcomeUnknownError, TidemarkError, type Transaction } from "@tidemark-db/client";
import { addresses, tls } from "./cluster.js";

const client = await Client.connect(addresses, { tls, region: "eu-west", timeoutMs: 30_000 });
const plaintextAddresses = [process.env.PLAINTEXT_ADDRESS!];

/** Passes each new pipeline to observeStream, before the client sees it. */
function interceptStreams(t: TestContext, observeStream: (stream: grpc.ClientDuplexStream<unknown, unknown>) => void) {
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const original = grpc.Client.prototype.makeBidiStreamRequest;
  function openStream(this: grpc.Client, ...parameters: Parameters<typeof original>) {
    const stream = original.apply(this, parameters);
    observeStream(stream);
    return stream;
  }
  t.mock.method(grpc.Client.prototype, "makeBidiStreamRequest", openStream);
}

/** Reports whether the first call of a PipelineRequest has get_topology after its id. */
function isProbe(encoded: Uint8Array): boolean {
  const [callsField, getTopologyField] = [1, 13];
  const request = new BinaryReader(encoded);
  if (request.tag()[0] !== callsField) return false;
  const call = new BinaryReader(request.bytes());
  call.skip(call.tag()[1]);
  return call.tag()[0] === getTopologyField;
}

/** Calls isLost for each message of a pipeline, except for the client's probes. */
function dropMessages(t: TestContext, isLost: () => boolean) {
  interceptStreams(t, (stream) => {
    const write = stream.write.bind(stream) as (message: unknown) => boolean;
    t.mock.method(stream, "write", (message: BinaryWriter) => {
      const encoded = message.finish();
      return (!isProbe(encoded) && isLost()) || write(new BinaryWriter().raw(encoded));
    });
  });
}

async function connectForTest(t: TestContext, ...[seeds, options]: Parameters<typeof Client.connect>): Promise<Client> {
  const connected = await Client.connect(seeds, { timeoutMs: 30_000, ...options });
  t.after(() => connected.close());
  return connected;
}

await test("ttlMs and deleteRange", async () => {
  const version = await client.put("ttl/1", "", { ttlMs: 600_000 });
  await client.commit([{ key: "ttl/2", value: "", ttlMs: 600_000 }]);
  await client.transact((transaction) => Promise.resolve(transaction.put("ttl/3", "", { ttlMs: 600_000 })));
  const listTtls = async () => (await client.scanPage({ prefix: "ttl/" })).items.map((item) => item.expiresAt - item.timestamp);
  assert.deepEqual(await listTtls(), [600_000_000_000n, 600_000_000_000n, 600_000_000_000n]);
  assert.equal((await client.get("ttl/1")).expiresAt, version + 600_000_000_000n);
  await assert.rejects(client.put("ttl/4", "", { ttlMs: 0 }), { code: "invalid_argument" });
  for (const options of [{}, { prefix: undefined }, { start: "ttl/", end: "" }]) {
    await assert.rejects(client.deleteRange(options), { code: "invalid_argument" });
  }
  const deletedAt = await client.deleteRange({ start: "ttl/", end: "ttl/3" });
  assert.equal((await listTtls()).length, 1);
  assert.equal((await client.get("ttl/1", { timestamp: deletedAt - 1n })).timestamp, version);
});

await test("a write commits above a deletion whose outcome is unknown", async (t) => {
  // The gateway receives the read that precedes the deletion, and not the deletion.
  let messagesUntilLoss = -1;
  dropMessages(t, () => messagesUntilLoss-- === 0);
  const writer = await connectForTest(t, plaintextAddresses);
  const { readTimestamp } = await writer.get("unsettled/1");
  messagesUntilLoss = 1;
  await assert.rejects(writer.deleteRange({ start: "unsettled/", end: "unsettled/z", timeoutMs: 6000 }), OutcomeUnknownError);
  assert.ok((await writer.put("unsettled/1", "")) > readTimestamp + 6_000_000_000n);
});

await test("conditions and history", async () => {
  const key = Buffer.from([98, 0, 255]);
  const first = await client.put(key, Uint8Array.of(254), { ifTimestamp: (await client.get(key)).timestamp });
  const second = await client.put(key, "", { ifTimestamp: first, requestId: "second" });
  assert.equal(await client.put(key, "repeated", { requestId: "second", maxTimestamp: second }), second);
  await assert.rejects(client.put(key, "lost", { ifTimestamp: first }), { code: "condition_failed", timestamp: second });
  await assert.rejects(client.put(key, "late", { maxTimestamp: second }), { code: "timestamp_refused" });
  assert.deepEqual((await client.get(key, { timestamp: second - 1n })).value, Buffer.of(254));
  assert.deepEqual((await client.getMany(["absent", key])).items, [{ key, value: Buffer.of(), timestamp: second, expiresAt: 0n }]);
  assert.ok((await client.delete(key)) > second);
  assert.equal((await client.get(key)).value, undefined);
});

await test("a scan reads one snapshot with the session's writes", async () => {
  const session = client.createSession();
  const results = await session.writeBatch([
    { key: "scan/1", value: "a" },
    { key: "", value: "b" },
    { key: "scan/2", value: "c" },
    { key: "scan/3", isDelete: true },
  ]);
  assert.equal(results.map((result) => typeof result).join(), "bigint,object,bigint,bigint");
  // After a pause of the cluster, a read waits for as long as its staleness.
  const stale = await client.get("scan/1", { stalenessMs: 15_000 });
  assert.ok(stale.readTimestamp < BigInt(Date.now() - 10_000) * 1_000_000n);
  assert.equal(stale.value === undefined, stale.readTimestamp < (results[0] as bigint));
  assert.equal((await session.get("scan/1", { stalenessMs: 15_000 })).value?.toString(), "a");
  const values: string[] = [];
  for await (const item of session.scan({ prefix: "scan/", pageSize: 1, maxStalenessMs: 60_000 })) {
    values.push(item.value.toString());
    await Promise.all([session.put("scan/2", "changed"), session.put("scan/3", "added")]);
  }
  assert.deepEqual(values, ["a", "c"]);
  const first = await client.scanPage({ start: "scan/2", end: "scan/4", pageSize: 1 });
  const second = await client.scanPage({ cursor: first.cursor });
  assert.equal([...first.items, ...second.items].map((item) => item.value.toString()).join(), "changed,added");
});

await test("count, reverse and keysOnly", async () => {
  const timestamp = await client.commit([0, 1, 2, 3].map((index) => ({ key: `query/${index}`, value: "value" })));
  await client.delete("query/1");
  assert.equal((await client.count({ prefix: "query/" })).count, 3);
  assert.deepEqual(await client.count({ start: "query/1", end: "query/3", timestamp }), { count: 2, readTimestamp: timestamp });
  const rows: string[] = [];
  for await (const { key, value } of client.scan({ prefix: "query/", reverse: true, keysOnly: true, pageSize: 2 })) {
    rows.push(key.toString() + value.toString());
  }
  assert.deepEqual(rows, ["query/3", "query/2", "query/0"]);
});

await test("aggregate", async () => {
  const rows = { "lane/a:1": `${2n ** 62n}`, "lane/a:2": "-3", "lane/b:1": "5" };
  const timestamp = await client.commit(Object.entries(rows).map(([key, value]) => ({ key, value })));
  await client.put("lane/b:2", "text");
  assert.deepEqual(await client.aggregate({ prefix: "lane/", groupSegments: 1, separator: ":", values: true, timestamp }), {
    groups: [
      { key: Buffer.from("lane/a"), count: 2, sum: 2n ** 62n - 3n, min: -3n, max: 2n ** 62n },
      { key: Buffer.from("lane/b"), count: 1, sum: 5n, min: 5n, max: 5n },
    ],
    readTimestamp: timestamp,
  });
  assert.deepEqual((await client.aggregate({ prefix: "lane/", groupSegments: 1 })).groups, [{ key: Buffer.from("lane"), count: 4 }]);
  assert.deepEqual((await client.aggregate({ prefix: "no-lane/", values: true, stalenessMs: 500 })).groups, [
    { key: Buffer.alloc(0), count: 0, sum: 0n },
  ]);
  assert.deepEqual((await client.aggregate({ prefix: "no-lane/", groupSegments: 1, maxStalenessMs: 10_000 })).groups, []);
  await assert.rejects(client.aggregate({ prefix: "lane/", values: true }), /lane\/b:2/);
  await assert.rejects(client.aggregate({ separator: "" }), /separator/);
});

await test("expiresAt", async () => {
  const expiresAt = (await client.put("until/0", "")) + 3600n * 10n ** 9n;
  await client.put("until/0", "", { expiresAt });
  await client.commit([{ key: "until/1", value: "", expiresAt: expiresAt + 1n }]);
  await client.writeBatch([{ key: "until/2", value: "", expiresAt: expiresAt + 2n }]);
  await client.transact((transaction) => transaction.put("until/3", "", { expiresAt: expiresAt + 3n }));
  const { items } = await client.scanPage({ prefix: "until/" });
  assert.equal(items.map((item) => item.expiresAt - expiresAt).join(), "0,1,2,3");
  await assert.rejects(client.put("until/0", "", { expiresAt: 0n }), /expiresAt/);
  await assert.rejects(client.put("until/0", "", { expiresAt: expiresAt / 10n ** 9n }), /expires_at/);
});

await test("holds", async () => {
  const timestamp = await client.put("held", "1");
  const hold = await client.createHold(timestamp, { ttlMs: 600_000, label: "report" });
  assert.deepEqual([hold.timestamp, hold.isPartial, hold.label.endsWith("report")], [timestamp, false, true]);
  assert.ok(hold.ttlMs > 60_000 && hold.ttlMs < 1_000_000);
  assert.ok((await client.renewHold(hold.id, 7_200_000)).ttlMs > 3_600_000);
  await client.releaseHold(hold.id);
  await assert.rejects(client.renewHold(hold.id, 60_000), ConditionFailedError);
  await assert.rejects(client.createHold(timestamp, { ttlMs: 0 }), /ttlMs is 0/);
});

await test("large values", async () => {
  const writes = Array.from({ length: 5 }, (_, index) => ({ key: `large/${index}`, value: randomBytes(1 << 20) }));
  await client.writeBatch(writes);
  const { items } = await client.getMany(writes.map((write) => write.key));
  assert.ok(writes.every((write, index) => items[index]?.value.equals(write.value)));
});

await test("keys go to their replicas in the region", async (t) => {
  const routes = new Set<string>();
  interceptStreams(t, (stream) => {
    stream.on("data", ({ replies }: { replies: { get?: { servedBy: [{ nodeId: number }] } }[] }) => {
      for (const { get } of replies) if (get) routes.add(`${stream.getPeer()} to ${get.servedBy[0].nodeId}`);
    });
  });
  const reader = await connectForTest(t, addresses, { tls, region: "eu-west" });
  const { items } = await reader.scanPage({ prefix: "shipment/", pageSize: 2000 });
  const deadline = performance.now() + 120_000;
  // The locations load in the background. Without forwarding, each of the region's two nodes is one route.
  while (routes.size !== 2) {
    assert.ok(performance.now() < deadline, `the routes are ${[...routes].join(", ")}`);
    routes.clear();
    // The replies to 100 gets are too small for fragments, which the listener would miss.
    for (let index = 0; index < items.length; index += 100) {
      const checks = items.slice(index, index + 100).map(async ({ key, value }) => {
        const result = await reader.get(key, { maxStalenessMs: 60_000, route: "nearest_only" });
        assert.deepEqual([result.value, result.servedBy.region], [value, "eu-west"]);
      });
      await Promise.all(checks);
    }
  }
});

await test("invalid input fails only its own call", async () => {
  const [first, second] = [await client.put("batch", "1"), await client.put("batch", "2")];
  const calls: Promise<unknown>[] = [
    client.get("batch", { timestamp: first }).then(({ value }) => value?.toString()),
    client.get("batch", { timestamp: second }).then(({ value }) => value?.toString()),
    client.get("", { timestamp: first }),
    client.get(null as never),
    client.get("\ud800"),
    client.get("batch", { timestamp: Number(first) as never }),
    client.get("batch", { timestamp: 0n }),
    client.get("batch", { stalenessMs: 3000, timestamp: first }),
    client.getMany(new Array<string>(6000).fill("k".repeat(4096))),
    client.scanPage({ prefix: undefined }),
    client.put("batch", "3", { ifTimestamp: undefined }),
    client.put("batch", "3", { ifVersion: first } as never),
    client.put("batch", Buffer.alloc(2 << 20)),
  ];
  const outcomes = await Promise.all(calls.map((call) => call.catch((error: TidemarkError) => error.code)));
  assert.deepEqual(outcomes, ["1", "2", ...new Array<string>(11).fill("invalid_argument")]);
});

await test("a watch refuses a missing timestamp", async () => {
  for (const timestamp of [undefined, null]) {
    const readFirstBatch = async (): Promise<unknown> => client.watch({ prefix: "batch", timestamp: timestamp as never }).next();
    await assert.rejects(readFirstBatch, { code: "invalid_argument" });
  }
});

await test("a lost reply is settled", async (t) => {
  let dropsNextResponse = true;
  interceptStreams(t, (stream) => {
    const pushResponse = stream.push.bind(stream);
    stream.push = (response: { replies: { put?: unknown }[] } | null) => {
      if (!dropsNextResponse || !response?.replies.some(({ put }) => put)) return pushResponse(response);
      dropsNextResponse = false;
      stream.cancel();
      return false;
    };
  });
  const writer = await connectForTest(t, plaintextAddresses);
  assert.equal(await writer.put("settled", "1", { ifTimestamp: 0n }), (await writer.get("settled")).timestamp);
  dropsNextResponse = true;
  await assert.rejects(writer.put("settled", "2", { skipRequestId: true }), OutcomeUnknownError);
});

await test("a large write is repeated after a proxy has refused its stream", async (t) => {
  const writer = await connectForTest(t, plaintextAddresses);
  let refusalCount = 0;
  interceptStreams(t, (stream) => {
    if (refusalCount++ > 0) return;
    // grpc-js leaves a stream open if it is cancelled in the tick of its creation.
    const refuseStream = () => stream.call!.cancelWithStatus(grpc.status.UNAVAILABLE, "Stream refused by server");
    t.mock.method(stream, "end", () => setImmediate(refuseStream));
  });
  const timestamp = await writer.put("refused", Buffer.alloc(40_000), { skipRequestId: true });
  assert.equal((await writer.get("refused")).timestamp, timestamp);
});

await test("a delayed write cannot overwrite the next", async (t) => {
  let messageCount = 0;
  dropMessages(t, () => messageCount++ === 0);
  const writer = await connectForTest(t, plaintextAddresses);
  const error = await writer.put("fenced", "old", { timeoutMs: 500 }).catch((error: unknown) => error);
  assert.ok(error instanceof OutcomeUnknownError);
  await writer.put("fenced", "new");
  await assert.rejects(writer.put("fenced", "old", { requestId: error.requestId }), { code: "timestamp_refused" });
  assert.equal((await writer.get("fenced")).value?.toString(), "new");
});

await test("overloaded has its reason and retry delay", async (t) => {
  const error = { code: "overloaded", message: "", reason: "memory", retryAfter: { seconds: 1n, nanos: 500_000_000 } };
  interceptStreams(t, (stream) =>
    stream.prependListener("data", (response: { replies: { put?: unknown; error?: unknown }[] }) => {
      for (const reply of response.replies) if (reply.put) Object.assign(reply, { put: undefined, error });
    }),
  );
  const writer = await connectForTest(t, plaintextAddresses);
  const expected = { code: "overloaded", reason: "memory", retryAfterMs: 1500 };
  await assert.rejects(writer.put("overloaded", "value", { timeoutMs: 2000 }), expected);
});

await test("a retried write without a request ID is fenced by its expiration", async (t) => {
  const errors: { code: string; message: string; timestamp: bigint }[] = [];
  interceptStreams(t, (stream) =>
    stream.prependListener("data", (response: { replies: { put?: unknown; error?: unknown }[] }) => {
      const reply = response.replies.find(({ put }) => put);
      if (reply && errors.length > 0) Object.assign(reply, { put: undefined, error: errors.shift() });
    }),
  );
  const writer = await connectForTest(t, plaintextAddresses);
  const timestamp = (await writer.put("expiring", "first")) + 2_000_000_000n;
  errors.push({ code: "overloaded", message: "", timestamp: 0n }, { code: "outcome_unknown", message: "", timestamp });
  await assert.rejects(writer.put("expiring", "old", { skipRequestId: true }), { code: "outcome_unknown", timestamp });
  assert.ok((await writer.put("expiring", "new")) >= timestamp);
});

// The keys that start with "a" and with "z" are in different ranges.
await test("commit and increment", async () => {
  const timestamp = await client.commit([
    { key: "a/commit", value: "text", ifTimestamp: 0n },
    { key: "z/commit", value: "5" },
  ]);
  const deletion = { key: "a/commit", isDelete: true } as const;
  const conflict = { code: "condition_failed", key: Buffer.from("z/commit"), timestamp };
  await assert.rejects(client.commit([deletion], { checks: [{ key: "z/commit", ifTimestamp: 0n }] }), conflict);
  await assert.rejects(client.commit([deletion, deletion]), /twice/);
  for (const delta of [-7, -7n]) assert.equal((await client.increment("z/commit", delta, { requestId: "add" })).value, -2n);
  await assert.rejects(client.increment("a/commit", 1), { code: "condition_failed" });
  await assert.rejects(client.increment("z/commit", 0.5), { code: "invalid_argument" });
});

await test("additions are atomic with their commit, and a transaction reads its own", async () => {
  await client.commit([
    { key: "a/add/1", delta: 5 },
    { key: "z/add/1", delta: -5n },
    { key: "z/add/text", value: "text" },
  ]);
  const refusal = { code: "condition_failed", message: /not a decimal/, key: Buffer.from("z/add/text") };
  await assert.rejects(client.commit(["a/add/1", "z/add/text"].map((key) => ({ key, delta: 1 }))), refusal);
  const { value } = await client.transact(async (transaction) => {
    transaction.put("a/add/2", "10");
    transaction.delete("a/add/3");
    for (const key of ["a/add/0", "a/add/1", "a/add/1", "a/add/2", "a/add/3", "z/add/1"]) transaction.add(key, 2);
    const items = [];
    for await (const item of transaction.scan({ prefix: "a/add/", pageSize: 1 })) items.push(item);
    return [...items, ...(await transaction.getMany(["z/add/1"]))].map((item) => item.value.toString());
  });
  const { items } = await client.getMany(["a/add/0", "a/add/1", "a/add/2", "a/add/3", "z/add/1"]);
  const expected = ["2", "9", "12", "2", "-3"];
  assert.deepEqual([value, items.map((item) => item.value.toString())], [expected, expected]);
  for (const order of ["add", "get add", "add get"]) {
    async function run(transaction: Transaction): Promise<void> {
      for (const step of order.split(" ")) {
        if (step === "add") transaction.add("z/add/text", 1);
        else await transaction.get("z/add/text");
      }
    }
    await assert.rejects(client.transact(run, { timeoutMs: 30_000 }), refusal);
  }
});

await test("a transaction's scan has its own writes, and conflicts only with what it has reached", async () => {
  await client.commit([1, 2, 4, 5].map((index) => ({ key: `z/scan/${index}`, value: "old" })));
  const { value } = await client.transact(async (transaction) => {
    for (const index of [0, 2, 3, 6]) transaction.put(`z/scan/${index}`, index === 3 ? "" : "new");
    transaction.delete("z/scan/4");
    const rows = [];
    for await (const { key, value } of transaction.scan({ prefix: "z/scan/", pageSize: 2 })) {
      rows.push(key.toString().slice(-1) + value.toString());
    }
    return rows.join(" ");
  });
  assert.equal(value, "0new 1old 2new 3 5old 6new");
  const concurrentKeys = ["z/scan/00", "z/scan/9"];
  await client.transact(async (transaction) => {
    const items = transaction.scan({ prefix: "z/scan/" });
    await items.next();
    transaction.put("a/second", (await items.next()).value!.key);
    await client.put(concurrentKeys.shift()!, "");
  });
  assert.deepEqual([(await client.get("a/second")).value?.toString(), concurrentKeys], ["z/scan/00", []]);
});

// To the client, a write after its first read looks like an earlier one of a leaseholder whose clock is ahead.
await test("a run that commits nothing is repeated if its snapshot may lack an acknowledged write", async () => {
  const countRows = async (transaction: Transaction, prefix: string) => {
    const keys = [];
    for await (const { key } of transaction.scan({ prefix, pageSize: 1 })) keys.push(key);
    return keys.length;
  };
  const readers = {
    get: async (transaction: Transaction, key: string) => (await transaction.getMany([key])).length,
    scan: countRows,
    error: async (transaction: Transaction, key: string) => {
      if (!(await transaction.get(key))) throw new RangeError(`${key} is absent`);
      return 1;
    },
    clientError: async (transaction: Transaction, key: string) => {
      if (!(await transaction.get(key))) throw new TidemarkError("condition_failed", `${key} is absent`);
      return 1;
    },
  };
  for (const [name, readRows] of Object.entries(readers)) {
    const key = `z/fresh/${name}`;
    for (const expectedRunCount of [2, 1]) {
      let runCount = 0;
      const { value } = await client.transact(async (transaction) => {
        await transaction.get("a/fresh");
        runCount++;
        if (expectedRunCount === 2 && runCount === 1) await client.put(key, "");
        return readRows(transaction, key);
      });
      assert.deepEqual([name, value, runCount], [name, 1, expectedRunCount]);
    }
  }
  let runCount = 0;
  await client.transact(async (transaction) => {
    await transaction.get("a/fresh");
    if (++runCount > 3) return;
    await client.put(`z/moving/${runCount}`, "");
    await transaction.get(`z/moving/${runCount}`);
  });
  assert.equal(runCount, 3);
});

await test("reads of new intervals do not starve with a limited token", async (t) => {
  const reader = await connectForTest(t, addresses, { tls: { ca: tls.ca }, token: process.env.READER_TOKEN });
  let runCount = 0;
  await reader.transact(async (transaction) => {
    if (++runCount > 8) return;
    const { key, value } = (await transaction.get("shipment/0000000001"))!;
    await client.put(key, value);
    for await (const item of transaction.scan({ start: `shipment/new/${9 - runCount}`, end: "shipment0" })) assert.fail(item.key.toString());
  });
  assert.ok(runCount <= 3, `runCount is ${runCount}`);
});

await test("concurrent transactions lose no update", async () => {
  async function addOne(transaction: Transaction): Promise<number> {
    const items = await Promise.all([transaction.get("a/count"), transaction.get("z/count")]);
    const [first = 0, second] = items.map((item) => Number(item?.value.toString() ?? 0));
    assert.equal(first, second);
    for (const key of ["a/count", "z/count"]) transaction.put(key, `${first + 1}`);
    return first;
  }
  const results = await Promise.all(Array.from({ length: 6 }, () => client.transact(addOne, { timeoutMs: 60_000 })));
  assert.deepEqual(results.map(({ value }) => value).sort(), [0, 1, 2, 3, 4, 5]);
});

await test("a reservation is short unless its renewals lapse", { timeout: 60_000 }, async (t) => {
  let [now, runCount, renewalCount] = [performance.now(), 0, 0];
  const conflictCounts: unknown[] = [];
  const conflict = await client.commit([{ key: "a/reserved", value: "", ifTimestamp: 1n }]).catch((error: unknown) => error);
  assert.ok(conflict instanceof ConditionFailedError);
  t.mock.method(performance, "now", () => now);
  t.mock.method(client, "commit", (_: unknown, options: CommitOptions) =>
    conflictCounts.push(options.conflictCount) < 7 ? Promise.reject(conflict) : Promise.resolve(1n),
  );
  t.mock.method((client as unknown as { writer: { sendRenewal(): Promise<void> } }).writer, "sendRenewal", () => {
    renewalCount++;
    return Promise.reject(new TidemarkError("timestamp_refused", ""));
  });
  await client.transact(async (transaction) => {
    if ([1, 6].includes(++runCount)) now += 1000;
    transaction.put("a/reserved", "");
    while (runCount === 5 && renewalCount < 3) await sleep(10, undefined, { signal: t.signal });
  });
  assert.deepEqual(conflictCounts, [0, 1, 2, 3, 3, 5, 3]);
  const finalRenewalCount = renewalCount;
  await sleep(500);
  assert.equal(renewalCount, finalRenewalCount);
});

for (const method of ["getMany", "scanPage"] as const) {
  await test(`a transaction reserves nothing while the rows of its ${method} expire`, async (t) => {
    const conflictCounts: unknown[] = [];
    const [key, now] = ["a/expiring", performance.now()];
    await client.put(key, "");
    const conflict = await client.commit([{ key, value: "", ifTimestamp: 1n }]).catch((error: unknown) => error);
    assert.ok(conflict instanceof ConditionFailedError);
    const result = await client.getMany([key]);
    t.mock.method(performance, "now", () => now);
    t.mock.method(client, method, () => {
      const readTimestamp = result.readTimestamp + BigInt(10 * conflictCounts.length);
      const expiresAt = readTimestamp + ([2, 3, 5, 6, 7].includes(conflictCounts.length) ? 15n : 5n);
      const timestamp = conflictCounts.length === 7 ? readTimestamp : result.readTimestamp;
      return Promise.resolve({ ...result, cursor: "", readTimestamp, items: result.items.map((item) => ({ ...item, timestamp, expiresAt })) });
    });
    t.mock.method(client, "commit", (_: unknown, options: CommitOptions) =>
      conflictCounts.push(options.conflictCount) < 9 ? Promise.reject(conflict) : Promise.resolve(1n),
    );
    await client.transact(async (transaction) => {
      const scan = transaction.scan({ prefix: key });
      await (method === "getMany" ? transaction.get(key) : scan.next());
      if (method === "scanPage" && conflictCounts.length < 8) await scan.next();
      transaction.put("z/expiring", "");
    });
    assert.deepEqual(conflictCounts, [0, 1, 2, 3, 3, 0, 0, 3, method === "getMany" ? 3 : 0]);
  });
}

await test("a delayed commit cannot overwrite the next write", async (t) => {
  let messageCount = 0;
  dropMessages(t, () => messageCount++ === 0);
  const writer = await connectForTest(t, plaintextAddresses);
  const writes = ["z/fenced", "a/fenced"].map((key) => ({ key, value: "old" }));
  const error = await writer.commit(writes, { timeoutMs: 500 }).catch((error: unknown) => error);
  assert.ok(error instanceof OutcomeUnknownError);
  await writer.put("z/fenced", "new");
  await assert.rejects(writer.commit(writes, { requestId: error.requestId }), { code: "timestamp_refused" });
});

await test("a watch delivers a snapshot and whole transactions across failures", async (t) => {
  const streams = t.mock.method(grpc.Client.prototype, "makeServerStreamRequest").mock;
  await client.put("watch/old", "0");
  const batches = client.watch({ prefix: "watch/", snapshot: true, transactions: true });
  const start = (await batches.next()).value!;
  assert.deepEqual([start.isSnapshot, start.changes, Boolean(start.cursor)], [true, [], true]);
  const snapshot = (await batches.next()).value!;
  assert.deepEqual([snapshot.isSnapshot, snapshot.changes.map(({ value }) => String(value))], [true, ["0"]]);
  async function readKinds(): Promise<string[]> {
    const { changes } = (await batches.next()).value!;
    if (changes.length === 0) return readKinds();
    streams.calls.at(-1)!.result!.cancel();
    return changes.map(({ kind }) => kind);
  }
  await client.commit([{ key: "watch/a", value: "1" }, { key: "watch/b", value: "2", ttlMs: 1 }]);
  assert.deepEqual([await readKinds(), await readKinds()], [["put", "put"], ["expire"]]);
  await client.delete("watch/a");
  await client.deleteRange({ prefix: "watch/" });
  assert.deepEqual([await readKinds(), await readKinds()], [["delete"], ["delete_range"]]);
  assert.ok(streams.callCount() > 1);
  await batches.return();
  await assert.rejects(client.watch({ prefix: "other/", cursor: snapshot.cursor }).next(), /other keys/);
});

await test("a watch receives a message that takes longer than its first timeout", { timeout: 60_000 }, async (t) => {
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const original = grpc.Client.prototype.makeServerStreamRequest;
  function openSlowStream(this: grpc.Client, ...parameters: Parameters<typeof original>) {
    const stream = original.apply(this, parameters);
    const responses = stream[Symbol.asyncIterator]() as AsyncIterable<{ changes: unknown[] }>;
    async function* readSlowly() {
      for await (const response of responses) {
        if (response.changes.length > 0) await Promise.race([sleep(4000), once(stream, "status")]);
        if (!stream.errored) yield response;
      }
    }
    return Object.assign(stream, { [Symbol.asyncIterator]: readSlowly });
  }
  const watcher = await connectForTest(t, plaintextAddresses);
  const timestamp = (await watcher.put("slow/photo", "")) - 1n;
  t.mock.method(grpc.Client.prototype, "makeServerStreamRequest", openSlowStream);
  for await (const { changes } of watcher.watch({ prefix: "slow/", timestamp })) if (changes.length > 0) break;
});

await test("the receive timeout of a watch returns to its minimum after a pause", async (t) => {
  const watcher = await connectForTest(t, plaintextAddresses);
  const timeouts: number[] = [];
  async function* receiveChanges(_: unknown, timeout: { durationMs: number; recordWait(waitMs: number): void }) {
    for (const cursor of "01234") {
      timeout.recordWait(200);
      yield await Promise.resolve({ cursor, changes: [] });
    }
    timeouts.push(timeout.durationMs);
    timeout.recordWait(20_000);
    throw new TidemarkError("unavailable", "the test ended the stream");
  }
  const { router } = watcher as unknown as { router: { chooseWatchGateway: () => unknown } };
  t.mock.method(router, "chooseWatchGateway", () => ({ address: "paused", receiveChanges }));
  const batches = watcher.watch({});
  while (timeouts.length < 4) await batches.next();
  await batches.return();
  assert.deepEqual(timeouts, [3000, 3000, 3000, 3000]);
});

await test("a watch ends once another cluster has its address", { timeout: 60_000 }, async (t) => {
  const pipelines: grpc.ClientDuplexStream<unknown, unknown>[] = [];
  interceptStreams(t, (stream) => pipelines.push(stream));
  const streams = t.mock.method(grpc.Client.prototype, "makeServerStreamRequest").mock;
  const batches = (await connectForTest(t, plaintextAddresses, { timeoutMs: 10_000 })).watch({ prefix: "replaced/" });
  await batches.next();
  const { arguments: parameters, result: stream } = streams.calls.at(-1)!;
  (parameters[4] as grpc.Metadata).set("tidemark-cluster-id", "former");
  for (const lost of [...pipelines, stream!]) lost.cancel();
  await assert.rejects(
    async () => {
      while (!(await batches.next()).done);
    },
    { code: "history_collected" },
  );
});

await test("tokens", async (t) => {
  const reader = await connectForTest(t, addresses, { tls: { ca: tls.ca }, token: process.env.READER_TOKEN });
  assert.ok((await reader.get("shipment/0000000001")).value);
  await assert.rejects(reader.put("denied", ""), { code: "permission_denied" });
  reader.close();
  await assert.rejects(reader.get("closed"), /closed/);
  await assert.rejects(connectForTest(t, addresses, { tls: { ca: tls.ca }, token: "invalid" }), { code: "unauthenticated" });
  await assert.rejects(connectForTest(t, addresses, { tls, region: "eu" }), { code: "invalid_argument" });
});

await test("a node's certificate must name its IP address", async (t) => {
  const nodePort = Number(addresses[0]!.split(":")[1]);
  const proxy = createServer((socket) => pipeline(socket, connect(nodePort, "127.0.0.1"), socket, () => undefined));
  t.after(() => proxy.close());
  await once(proxy.listen(0, "127.0.0.2"), "listening");
  const proxyAddress = `127.0.0.2:${(proxy.address() as AddressInfo).port}`;
  await assert.rejects(connectForTest(t, [proxyAddress], { tls, timeoutMs: 6000 }), /is not in the cert's list/);
});

client.close();
