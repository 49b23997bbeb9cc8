// Holds, which keep a timestamp readable beyond the retention period.

import * as directory from "./generated/tidemark/v1/directory.js";
import { checkBoolean, checkOptionNames, checkTimestamp, encodeData, encodeDuration, refuseArgument } from "./messages.js";
import type { Router } from "./router.js";
import type { Hold, HoldOptions } from "./types.js";

const maxLabelBytes = 128;
const maxTtlMs = 7 * 24 * 3_600_000;

function checkTtl(ttlMs: unknown): number {
  if (typeof ttlMs === "number" && ttlMs > 0 && ttlMs <= maxTtlMs) return ttlMs;
  refuseArgument("ttlMs", ttlMs, `above 0 and at most ${maxTtlMs} milliseconds`);
}

function checkHoldId(holdId: unknown): bigint {
  if (typeof holdId === "bigint" && BigInt.asUintN(64, holdId) === holdId) return holdId;
  refuseArgument("holdId", holdId, "the id of a hold");
}

/** If the renewal fails, the new hold ends after 10 s. */
export async function createHold(router: Router, timestamp: bigint, options: HoldOptions): Promise<Hold> {
  checkOptionNames(options, ["ttlMs", "label", "allowPartial"]);
  const { ttlMs = 60_000, label = "", allowPartial } = options;
  checkTtl(ttlMs);
  if (typeof label !== "string") refuseArgument("label", label, "a string");
  const request = directory.CreateHoldRequest.encode({
    timestamp: checkTimestamp("timestamp", timestamp),
    label: encodeData("label", label, 0, maxLabelBytes).toString(),
    allowPartial: checkBoolean("allowPartial", allowPartial),
  });
  const { hold } = await router.callDirectory("CreateHold", request, directory.CreateHoldResponse);
  return renewHold(router, hold!.id, ttlMs);
}

export async function renewHold(router: Router, holdId: bigint, ttlMs: number): Promise<Hold> {
  const request = directory.RenewHoldRequest.encode({ holdId: checkHoldId(holdId), ttl: encodeDuration(checkTtl(ttlMs)) });
  const { id, timestamp, ttl, label, isPartial } = (await router.callDirectory("RenewHold", request, directory.RenewHoldResponse)).hold!;
  return { id, timestamp, ttlMs: Number(ttl?.seconds ?? 0) * 1000 + (ttl?.nanos ?? 0) / 1e6, label, isPartial };
}

export async function releaseHold(router: Router, holdId: bigint): Promise<void> {
  const request = directory.ReleaseHoldRequest.encode({ holdId: checkHoldId(holdId) });
  await router.callDirectory("ReleaseHold", request, directory.ReleaseHoldResponse);
}
