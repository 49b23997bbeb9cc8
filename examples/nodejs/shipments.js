// Writes two shipments, then reads them from the replicas nearest to the node that it talks to.
//
//   node shipments.js [HOST:PORT]
//
// For a cluster with TLS, set TIDEMARK_CERTS_DIR (a directory with ca.crt) and TIDEMARK_TOKEN.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { randomUUID } from "node:crypto";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const schema = protoLoader.loadSync("tidemark/v1/kv.proto", {
  includeDirs: [fileURLToPath(new URL("../../proto", import.meta.url))],
  longs: String, // Timestamps are Unix nanoseconds, which a Number cannot hold exactly.
  defaults: true,
});
const { KV } = grpc.loadPackageDefinition(schema).tidemark.v1;

function createCredentials({ TIDEMARK_CERTS_DIR: certsDirectory, TIDEMARK_TOKEN: token }) {
  if (!certsDirectory) return grpc.credentials.createInsecure();
  const metadata = new grpc.Metadata();
  metadata.set("authorization", `Bearer ${token}`);
  return grpc.credentials.combineChannelCredentials(
    grpc.credentials.createSsl(readFileSync(join(certsDirectory, "ca.crt"))),
    grpc.credentials.createFromMetadataGenerator((_, done) => done(null, metadata)),
  );
}

const client = new KV(process.argv[2] ?? "localhost:7400", createCredentials(process.env));
const [get, scan, put] = [client.get, client.scan, client.put].map((method) => promisify(method.bind(client)));

// Keys and values are bytes. A string in their place would be decoded as base64.
function putText(key, value, options = {}) {
  // With a request ID, repeating the call after outcome_unknown cannot apply the write twice.
  return put({ key: Buffer.from(key), value: Buffer.from(value), options: { requestId: randomUUID(), ...options } });
}

// The cursor carries the first page's timestamp, so all pages show one snapshot.
async function* scanPrefix(prefix, options, pageSize) {
  let request = { prefix: Buffer.from(prefix), options };
  for (;;) {
    const page = await scan({ ...request, limit: pageSize });
    yield* page.items;
    if (!page.cursor) return;
    request = { cursor: page.cursor };
  }
}

try {
  const first = await putText("example/1", "in transit");
  await putText("example/2", "at sea");
  const second = await putText("example/1", "delivered", { ifTimestamp: first.timestamp });
  console.log(`committed at ${second.timestamp}`);

  await putText("example/1", "lost", { ifTimestamp: first.timestamp }).catch((error) => {
    // The details of every refusal start with its code.
    if (!error.details.startsWith("condition_failed")) throw error;
    console.log("a write based on the old version is refused: condition_failed");
  });

  const past = await get({ keys: [Buffer.from("example/1")], options: { timestamp: first.timestamp } });
  const [{ role, nodeId, region }] = past.servedBy;
  console.log(`earlier, example/1 was ${past.items[0].value}; answered by the ${role} on node ${nodeId} in ${region}`);

  // minTimestamp reads the caller's own writes from the nearest replica that has them.
  for await (const { key, value } of scanPrefix("example/", { minTimestamp: second.timestamp }, 1)) {
    console.log(`${key} is ${value}`);
  }
} catch (error) {
  console.error(`Error: ${error.message}`);
  process.exitCode = 1;
} finally {
  client.close();
}
