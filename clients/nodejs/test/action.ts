// Usage: action.js ADDRESS ACTION. The client of TestConnections in connection_test.go.

import { setTimeout as sleep } from "node:timers/promises";
import { Client, TidemarkError } from "@tidemark-db/client";

const [address, action] = process.argv.slice(2) as [string, string];
const client = await Client.connect([address], { timeoutMs: 300_000 });
const largeValue = Buffer.alloc(100_000);

async function getUntilFound(): Promise<void> {
  while (!(await client.get("key", { stalenessMs: 3000 })).value) await sleep(10);
}

async function openWatches(watchCount: number): Promise<void> {
  const watches = Array.from({ length: watchCount }, () => client.watch({}));
  await Promise.all(watches.map((watch) => watch.next()));
  for (const watch of watches) await watch.return();
}

async function getAfterBurst(): Promise<void> {
  const options = { timeoutMs: 1000, skipRequestId: true };
  await Promise.allSettled(Array.from({ length: 300 }, (_, index) => client.put(String(index), Buffer.alloc(30_000), options)));
  await openWatches(1);
  await getUntilFound();
}

/** Prints the values of the last run. The function ignores the errors of its reads. */
async function readInTransaction(): Promise<void> {
  const { value } = await client.transact(async (transaction) => {
    const items = [];
    try {
      items.push(...(await transaction.getMany(["a"])), ...(await transaction.getMany(["b"])));
      for await (const item of transaction.scan({ prefix: "c" })) items.push(item);
    } catch (error) {
      if (!(error instanceof TidemarkError)) throw error;
    }
    return items.map((item) => item.value.toString()).join("");
  });
  process.stdout.write(`${value} `);
}

const actions: Record<string, () => Promise<unknown>> = {
  get: getUntilFound,
  burst: getAfterBurst,
  "put-large": () => client.put("key", largeValue),
  "put-large-without-id": () => client.put("key", largeValue, { skipRequestId: true }),
  transact: readInTransaction,
  watch: () => openWatches(1),
  "watch-many": () => openWatches(300),
};

try {
  await actions[action]!();
  console.log("ok");
} catch (error) {
  if (!(error instanceof TidemarkError)) throw error;
  console.log(`${error.code} ${error.timestamp}`);
  console.error(error.message);
} finally {
  client.close();
}
