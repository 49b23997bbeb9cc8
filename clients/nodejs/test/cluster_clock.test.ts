// Tests the client's own bound for reads with a staleness.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client } from "@tidemark-db/client";

/** The parts of the client's ClusterClock that the tests use. */
interface ClusterClock {
  recordSample(response: object, localTime: number): void;
  estimateTimestamp(localTime: number): bigint;
  checkReply(reply: object, stalenessMs: number, startTime: number): object | undefined;
}

const noRestarts = { restarts: [], unrecordedRestarts: [] };

async function connectClient(t: TestContext): Promise<{ client: Client; clock: ClusterClock }> {
  const client = await Client.connect([process.env.PLAINTEXT_ADDRESS!], { timeoutMs: 30_000 });
  t.after(() => client.close());
  return { client, clock: (client as unknown as { router: { clock: ClusterClock } }).router.clock };
}

void test("an answer from before a pause is refused, but a cursor continues", async (t) => {
  const { client, clock } = await connectClient(t);
  const session = client.createSession();
  for (const key of ["aged/1", "aged/2"]) await session.put(key, "");
  const first = await session.scanPage({ prefix: "aged/", pageSize: 1, stalenessMs: 100 });
  // The node now seems to have lost an hour. No further sample corrects that.
  const ageClock = first.readTimestamp + 3600n * 10n ** 9n;
  clock.recordSample({ topology: { ...noRestarts, nodeId: 9, ageClock, ageFloor: 0n, ageExpiration: 0n }, isOutdated: false }, performance.now());
  t.mock.method(clock, "recordSample", () => undefined);
  for (const options of [{ stalenessMs: 100, timeoutMs: 300 }, { maxStalenessMs: 100, timeoutMs: 300 }]) {
    await assert.rejects(client.get("aged/1", options), { code: "unavailable" });
    await assert.rejects(client.scanPage({ prefix: "aged/", ...options }), { code: "unavailable" });
    await assert.rejects(client.count({ prefix: "aged/", ...options }), { code: "unavailable" });
  }
  const second = await session.scanPage({ prefix: "aged/", cursor: first.cursor, stalenessMs: 100 });
  assert.equal(second.readTimestamp, first.readTimestamp);
  t.mock.restoreAll();
  await client.get("aged/1", { stalenessMs: 100 });
});

void test("the bound falls only with the cluster time", async (t) => {
  const clock = new ((await connectClient(t)).clock.constructor as new () => ClusterClock)();
  for (const [description, localSeconds, nodeId, sampledSeconds, ageFloor, isOutdated, isExpectedRefusal] of [
    ["the first sample", 0, 1, 1000n, 0n, false, false],
    ["a node that has lost 60 s", 60, 1, 1000n, 0n, false, true],
    ["another that has lost 50 s", 60, 2, 1010n, 0n, false, true],
    ["that node before its expiration", 63, 2, 1013n, 0n, false, true],
    ["that node, cut off", 70, 2, 1020n, 0n, true, true],
    ["a node that is still live, so that the cluster has lost the time", 70, 1, 1010n, 0n, false, false],
    ["a step after a downtime", 200, 1, 1020n, 1n, false, false],
    ["a resumed node that has missed the step", 210, 2, 1015n, 0n, false, true],
  ] as const) {
    clock.recordSample({ topology: { ...noRestarts, nodeId, ageClock: sampledSeconds * 10n ** 9n, ageFloor, ageExpiration: 0n }, isOutdated }, localSeconds * 1000);
    const failure = clock.checkReply({ get: { readTimestamp: (sampledSeconds - 3n) * 10n ** 9n } }, 3000, localSeconds * 1000);
    assert.equal(Boolean(failure), isExpectedRefusal, description);
  }
});

void test("the wall clock is the first bound, until the node has a later heartbeat", async (t) => {
  const clock = new ((await connectClient(t)).clock.constructor as new () => ClusterClock)();
  const startSeconds = BigInt(Date.now()) / 1000n - 60n;
  for (const [description, elapsedSeconds, expirationSeconds, isOutdated, isExpectedRefusal] of [
    ["a cut-off node whose wall clock is 60 s behind", 0, 0n, true, true],
    ["a live one", 1, 3n, false, true],
    ["a heartbeat that may precede a pause", 1, 4n, false, true],
    ["a later heartbeat", 2, 6n, false, false],
  ] as const) {
    const nodeTime = (startSeconds + BigInt(elapsedSeconds)) * 10n ** 9n;
    const topology = { ...noRestarts, nodeId: 1, clock: nodeTime, ageClock: nodeTime, ageFloor: 0n, ageExpiration: (startSeconds + expirationSeconds) * 10n ** 9n };
    clock.recordSample({ topology, isOutdated }, elapsedSeconds * 1000);
    const failure = clock.checkReply({ get: { readTimestamp: nodeTime - 3n * 10n ** 9n } }, 3000, elapsedSeconds * 1000);
    assert.equal(Boolean(failure), isExpectedRefusal, description);
    assert.ok(Math.abs(Number(clock.estimateTimestamp(elapsedSeconds * 1000) - nodeTime)) < 1e6, description);
  }
});

void test("a clock that is ahead hides no pause", async (t) => {
  const clockClass = (await connectClient(t)).clock.constructor as new () => ClusterClock;
  for (const [clusterOffset, wallOffset, correctionAge, isExpectedRefusal] of [
    [0n, -10n, 3600n, false],
    [3600n, 0n, 0n, false],
    [-10n, 0n, 3600n, true],
    [-10n, -20n, 3600n, true],
    [3590n, -10n, 3600n, true],
    [2n, -10n, 3600n, true],
    [0n, -10n, 60n, true],
  ] as const) {
    const clock = new clockClass();
    const nodeTime = BigInt(Date.now()) * 10n ** 6n + clusterOffset * 10n ** 9n;
    const excessClockOffset = { seconds: wallOffset - clusterOffset, nanos: 0 };
    const topology = { ...noRestarts, nodeId: 1, clock: nodeTime, ageClock: nodeTime, ageFloor: 0n, ageExpiration: nodeTime + 3n * 10n ** 9n, excessClockOffset };
    clock.recordSample({ topology: { ...topology, timeOfDayFloor: nodeTime - correctionAge * 10n ** 9n }, isOutdated: false }, 0);
    const failure = clock.checkReply({ get: { readTimestamp: nodeTime - 3n * 10n ** 9n } }, 3000, 0);
    assert.equal(Boolean(failure), isExpectedRefusal, `offsets of ${clusterOffset} s and ${wallOffset} s`);
  }
});

void test("a client with a fast wall clock reads", async (t) => {
  const readWallClock = Date.now.bind(Date);
  t.mock.method(Date, "now", () => readWallClock() + 60_000);
  const { readTimestamp } = await (await connectClient(t)).client.get("aged/1", { stalenessMs: 100 });
  assert.ok(Number(readTimestamp) / 1e6 < Date.now() - 30_000);
});
