// Finds the nodes, chooses a gateway for each call, and retries calls until their deadlines.

import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { Metadata } from "@grpc/grpc-js";
import type { Call } from "./call.js";
import { openChannel } from "./channel.js";
import { ClusterClock } from "./cluster_clock.js";
import { createError, createUnavailable, denialCodes, requireTidemarkError, TidemarkError, type Failure } from "./errors.js";
import { appendToGroup, directoryTimeoutMs, Gateway, handshakeRoundTrips, tickMs, type Decoder, type GatewayOwner } from "./gateway.js";
import { ListRangesRequest, ListRangesResponse } from "./generated/tidemark/v1/directory.js";
import { Route, type Reply } from "./generated/tidemark/v1/kv.js";
import { Membership, type Topology } from "./generated/tidemark/v1/types.js";
import { checkOptionNames, checkTimeout, refuseArgument } from "./messages.js";
import { RangeCache } from "./ranges.js";
import type { ClientOptions, TlsOptions } from "./types.js";

const reconnectMs = 250;
const maxReconnectMs = 2000;
/** The first delay after an outdated gateway. A load balancer may need several connections to choose another node. */
const replacementMs = reconnectMs / 16;
// A new connection has this long for its first answer. A load balancer may have chosen a paused node.
const [minConnectMs, maxConnectMs] = [1000, 6000];
const topologyRefreshMs = 5000;
// The interval is that of the heartbeats, so the samples after a reply include a later heartbeat.
const [timeSampleIntervalMs, timeSampleCount] = [500, 3];
const rangeLookupIntervalMs = 100;
// A page of ranges delays the replies on its connection, so the pages grow only while they arrive within this time.
const maxRangeLookupMs = 250;
const [minPageRanges, firstPageRanges, maxPageRanges] = [32, 128, 1000];
const maxBackoffMs = 1000;
const regionWaitMs = 1000;
const maxRegionAttempts = 3;
const closedFailure = createUnavailable("the client is closed");

export class Router implements GatewayOwner {
  readonly clock = new ClusterClock();
  readonly metadata = new Metadata();
  readonly #timeoutMs: number;
  readonly #seeds: string[];
  readonly #tls?: TlsOptions;
  #region?: string;
  #topology?: Topology;
  #addresses: Set<string>;
  readonly #maintainedAddresses = new Set<string>();
  #connectionFailure: Failure;
  /** The first result of #findLastingRefusal since a node has answered. */
  #refusal?: Failure & { time: number };
  // #connections includes those that are opening. #gateways have answered.
  readonly #connections = new Set<Gateway>();
  readonly #gateways = new Set<Gateway>();
  // #ranked has the usable gateways, best first. #preferred has the healthy ones of the region, by node ID.
  #ranked: Gateway[] = [];
  #preferred = new Map<number, Gateway>();
  readonly #ranges = new RangeCache();
  #isLoadingRanges = false;
  #pageRangeCount = firstPageRanges;
  /** The gateway of the last reply, while #sampleClusterTime runs. */
  #sampledGateway?: Gateway;
  #remainingSampleCount = 0;
  // #queued calls are sent in this iteration of the event loop, and #delayed ones at a later tick.
  #queued: Call[] = [];
  #delayed: Call[] = [];
  #tick?: NodeJS.Timeout;
  readonly #lifetime = new AbortController();

  constructor(addresses: string[], options: ClientOptions) {
    if (!Array.isArray(addresses) || addresses.length === 0 || addresses.some((entry) => typeof entry !== "string")) {
      refuseArgument("addresses", addresses, "an array of at least one HOST:PORT");
    }
    checkOptionNames(options, ["region", "tls", "token", "timeoutMs"]);
    if (options.token !== undefined) {
      if (!options.tls || !/^[ -~]+$/.test(options.token)) {
        throw new TidemarkError("invalid_argument", "token requires tls, and must be nonempty printable ASCII");
      }
      this.metadata.set("authorization", `Bearer ${options.token}`);
    }
    this.#timeoutMs = checkTimeout(options.timeoutMs ?? 5000);
    this.#seeds = [...addresses];
    this.#addresses = new Set(addresses);
    this.#region = options.region;
    this.#tls = options.tls;
    this.#connectionFailure = createUnavailable(`no node answered at ${addresses.join(", ")}`);
    setMaxListeners(Infinity, this.#lifetime.signal);
  }

  async connectNodes(): Promise<void> {
    let deadline = this.computeDeadline();
    this.#startConnectors();
    while (!this.#topology) {
      const isPermanent = ["unauthenticated", "invalid_argument"].includes(this.#connectionFailure.code);
      if (isPermanent || performance.now() > deadline) throw createError(this.#connectionFailure);
      await sleep(5);
    }
    const regions = new Set(this.#topology.nodes.map((node) => node.region));
    if (!regions.has(this.#region ?? "")) refuseArgument("region", this.#region, `one of ${[...regions].join(", ")}`);
    deadline = Math.min(deadline, performance.now() + regionWaitMs);
    while (this.#preferred.size === 0 && performance.now() < deadline) await sleep(5);
    void this.#refreshTopology();
  }

  closeConnections(): void {
    this.#lifetime.abort();
    for (const gateway of this.#connections) gateway.closeConnection(closedFailure);
    for (const call of [...this.#queued.splice(0), ...this.#delayed.splice(0)]) call.setFailure(closedFailure);
    clearTimeout(this.#tick);
  }

  /** Returns false, possibly early, once the client is closed. */
  sleepWhileOpen(durationMs: number): Promise<boolean> {
    return sleep(durationMs, true, { signal: this.#lifetime.signal }).catch(() => false);
  }

  computeDeadline(timeoutMs = this.#timeoutMs): number {
    return performance.now() + checkTimeout(timeoutMs);
  }

  submitCall(call: Call): Promise<Reply> {
    if (this.#queued.push(call) === 1) setImmediate(() => this.#flushCalls());
    return call.reply;
  }

  retryCall(call: Call, address: string, failure: Failure): void {
    const now = performance.now();
    if (this.#lifetime.signal.aborted || now >= call.deadline || !call.canRetry(failure)) {
      call.setFailure(failure);
      return;
    }
    call.failedAddresses ??= [];
    call.retryTime = now + addJitter(Math.min(tickMs * (2 ** call.failedAddresses.length - 1), maxBackoffMs));
    call.failedAddresses.push(address);
    call.lastFailure = failure;
    this.#delayed.push(call);
  }

  /** Calls the system members, nearest first, until one answers or the client's timeout has passed. */
  async callDirectory<Response>(method: string, request: BinaryWriter, decoder: Decoder<Response>): Promise<Response> {
    const deadline = this.computeDeadline();
    const encoded = request.finish();
    let lastFailure = createUnavailable("no system member is reachable");
    do {
      for (const gateway of this.#ranked.filter((gateway) => gateway.node?.isSystemMember)) {
        try {
          return await gateway.callDirectory(method, new BinaryWriter().raw(encoded), decoder);
        } catch (error) {
          lastFailure = requireTidemarkError(error);
          if (lastFailure.code !== "unavailable") throw error;
        }
      }
      if (performance.now() >= deadline) throw createError(lastFailure);
    } while (await this.sleepWhileOpen(reconnectMs));
    throw createError(closedFailure);
  }

  /** Returns the best gateway that has not failed, or else the one that failed longest ago. */
  chooseWatchGateway(failureTimes: ReadonlyMap<string, number>): Gateway | undefined {
    if (this.clock.rollback.failure) throw createError(this.clock.rollback.failure);
    if (this.#isDenied()) throw createError(this.#connectionFailure);
    if (this.#ranked.length === 0 && this.#refusal && performance.now() >= this.#refusal.time + this.#timeoutMs) {
      throw createError(this.#refusal);
    }
    if (failureTimes.size === 0 && this.#preferred.size > 0) return chooseRandomly([...this.#preferred.values()]);
    const getFailureTime = ({ address }: Gateway) => failureTimes.get(address) ?? 0;
    // The whole region may be cut off.
    const getPenalty = (gateway: Gateway) => Number(failureTimes.size === maxRegionAttempts && this.#isInRegion(gateway));
    return [...this.#ranked].sort((a, b) => getFailureTime(a) - getFailureTime(b) || getPenalty(a) - getPenalty(b))[0];
  }

  reportForwarding(key: Buffer, servingNodeId: number): void {
    if (!this.#isLoadingRanges && this.#preferred.has(servingNodeId)) void this.#loadRanges(key, minPageRanges);
  }

  reportReply(gateway: Gateway): void {
    const isSampling = this.#sampledGateway !== undefined;
    this.#sampledGateway = gateway;
    this.#remainingSampleCount = timeSampleCount;
    if (!isSampling) void this.#sampleClusterTime();
  }

  rankGateways(): void {
    const getTier = (gateway: Gateway) => 2 * Number(gateway.isOutdated) + Number(!this.#isInRegion(gateway));
    this.#ranked = [...this.#gateways]
      .filter((gateway) => gateway.isUsable())
      .sort((first, second) => getTier(first) - getTier(second) || first.roundTripMs - second.roundTripMs);
    const preferred = this.#ranked.filter((gateway) => getTier(gateway) === 0).reverse();
    this.#preferred = new Map(preferred.map((gateway) => [gateway.node?.id ?? 0, gateway]));
  }

  #isInRegion(gateway: Gateway): boolean {
    return gateway.node?.region === this.#region;
  }

  #flushCalls(): void {
    const batches = new Map<Gateway, Call[]>();
    const now = performance.now();
    const isClosed = this.#lifetime.signal.aborted;
    for (const call of this.#queued.splice(0)) {
      let gateway: Gateway | undefined;
      if (isClosed) {
        call.setFailure(closedFailure);
      } else if (this.clock.rollback.failure) {
        call.setFailure(this.clock.rollback.failure);
      } else if (now >= call.deadline) {
        call.setFailure(call.lastFailure ?? createUnavailable("the call timed out before it was sent"));
      } else if ((gateway = this.#chooseGateway(call))) {
        appendToGroup(batches, gateway, call);
      } else if (this.#isDenied()) {
        call.setFailure(this.#connectionFailure);
      } else {
        call.lastFailure = this.#connectionFailure;
        this.#delayed.push(call);
      }
    }
    for (const [gateway, batch] of batches) gateway.sendCalls(batch);
    if (!this.#tick && (this.#delayed.length > 0 || [...this.#gateways].some((gateway) => gateway.pending.size > 0))) {
      this.#tick = setTimeout(() => this.#runTick(), tickMs);
    }
  }

  /** Returns whether the client has no gateway because its token or certificate is refused. */
  #isDenied(): boolean {
    return this.#ranked.length === 0 && denialCodes.includes(this.#connectionFailure.code);
  }

  #runTick(): void {
    const now = performance.now();
    for (const gateway of this.#gateways) gateway.checkTimeouts(now);
    for (const call of this.#delayed.splice(0)) {
      (now >= Math.min(call.retryTime, call.deadline) ? this.#queued : this.#delayed).push(call);
    }
    this.#tick = undefined;
    this.#flushCalls();
  }

  #chooseGateway({ key, plan, failedAddresses }: Call): Gateway | undefined {
    if (this.#preferred.size > 0 && !failedAddresses) {
      const location = this.#ranges.findLocation(key);
      if (location) {
        let gateway = !plan || plan.needsLeaseholder ? this.#preferred.get(location.leaseholder) : undefined;
        for (const nodeId of location.nodeIds) gateway ??= this.#preferred.get(nodeId);
        if (gateway) return gateway;
      } else if (!this.#isLoadingRanges) {
        void this.#loadRanges(key, this.#pageRangeCount);
      }
      return chooseRandomly([...this.#preferred.values()]);
    }
    const isRegionOnly = plan?.options.route === Route.ROUTE_NEAREST_ONLY;
    const countFailures = ({ address }: Gateway) => failedAddresses?.filter((entry) => entry === address).length ?? 0;
    return this.#ranked
      .filter((gateway) => !isRegionOnly || this.#isInRegion(gateway))
      .sort((first, second) => countFailures(first) - countFailures(second))[0];
  }

  async #loadRanges(startKey: Buffer, limit: number): Promise<void> {
    this.#isLoadingRanges = true;
    const deadline = performance.now() + maxRangeLookupMs + Math.max(0, ...this.#ranked.map(({ roundTripMs }) => roundTripMs));
    await this.callDirectory("ListRanges", ListRangesRequest.encode({ startKey, limit }), ListRangesResponse).then(
      (response) => this.#ranges.insertRanges(response.ranges),
      requireTidemarkError, // Gateways forward the calls until a later lookup succeeds.
    );
    if (performance.now() > deadline) this.#pageRangeCount = Math.max(Math.floor(limit / 4), minPageRanges);
    else if (limit === this.#pageRangeCount) this.#pageRangeCount = Math.min(2 * limit, maxPageRanges);
    await this.sleepWhileOpen(rangeLookupIntervalMs);
    this.#isLoadingRanges = false;
  }

  /** Only an expiration from after a snapshot exposes a rollback to it. */
  async #sampleClusterTime(): Promise<void> {
    do {
      this.#remainingSampleCount--;
      if (this.#sampledGateway?.isUsable()) await this.#sampledGateway.fetchTopology().catch(requireTidemarkError);
    } while ((await this.sleepWhileOpen(timeSampleIntervalMs)) && this.#remainingSampleCount > 0);
    this.#sampledGateway = undefined;
  }

  async #refreshTopology(): Promise<void> {
    while (await this.sleepWhileOpen(topologyRefreshMs)) {
      const gateway = chooseRandomly(this.#ranked);
      await gateway?.fetchTopology().then((topology) => {
        if (!gateway.isOutdated) this.#applyTopology(topology);
      }, requireTidemarkError);
    }
  }

  /** System members have the range directory, and are the gateways while the region has none. */
  #applyTopology(topology: Topology): void {
    const nodes = topology.nodes
      .filter((node) => node.membership !== Membership.MEMBERSHIP_REMOVED)
      .filter((node) => node.region === this.#region || node.isSystemMember);
    this.#topology = topology;
    this.#addresses = new Set([...this.#seeds, ...nodes.map((node) => node.address)]);
    this.#startConnectors();
  }

  #startConnectors(): void {
    for (const address of this.#addresses) {
      if (!this.#maintainedAddresses.has(address)) void this.#maintainConnection(address);
    }
  }

  /** A gateway gets calls only after it has answered, so an unreachable node makes no write ambiguous. */
  async #maintainConnection(address: string): Promise<void> {
    this.#maintainedAddresses.add(address);
    let [delayMs, timeoutMs] = [reconnectMs, directoryTimeoutMs];
    let current: Gateway | undefined;
    while (this.#addresses.has(address) && !this.#lifetime.signal.aborted) {
      let gateway: Gateway | undefined;
      try {
        gateway = new Gateway(this, address, () => openChannel(address, this.#tls));
        this.#connections.add(gateway);
        void this.#removeWhenClosed(gateway);
        if (!this.#topology) this.#checkCluster(gateway, await gateway.fetchTopology(timeoutMs));
        this.#addGateway(gateway, await gateway.openPipeline(timeoutMs));
        timeoutMs = minConnectMs + handshakeRoundTrips * gateway.roundTripMs;
        // An outdated gateway stays for bounded reads until there is a better one.
        if (current?.isUsable() && (gateway.needsReplacement() || !current.isOutdated)) {
          gateway.startDraining();
        } else {
          current?.startDraining();
          current = gateway;
        }
      } catch (error) {
        // grpc-js throws for a malformed address or certificate.
        this.#connectionFailure =
          error instanceof TidemarkError ? error : { code: "invalid_argument", message: `${address}: ${String(error)}` };
        if (this.#ranked.length === 0) this.#refusal ??= this.#findLastingRefusal(address, this.#connectionFailure.message);
        gateway?.closeConnection(this.#connectionFailure);
        timeoutMs = Math.min(2 * timeoutMs, maxConnectMs);
      }
      if (current && !current.needsReplacement()) {
        await current.waitUntilNeedsReplacement();
        delayMs = current.isUsable() ? replacementMs : reconnectMs;
      }
      await this.sleepWhileOpen(addJitter(delayMs));
      delayMs = Math.min(2 * delayMs, maxReconnectMs);
    }
    current?.startDraining();
    this.#maintainedAddresses.delete(address);
  }

  async #removeWhenClosed(gateway: Gateway): Promise<void> {
    this.#connectionFailure = await gateway.closed;
    this.#connections.delete(gateway);
    this.#gateways.delete(gateway);
  }

  /** Returns the final error of a watch for a failure that only a new client can overcome. gRPC keeps only its text. */
  #findLastingRefusal(address: string, cause: string): (Failure & { time: number }) | undefined {
    const time = performance.now();
    if (this.#seeds.includes(address) && cause.includes(" is in cluster ")) {
      const message = `another cluster has replaced that of the watch (${cause}); connect again, and start with a snapshot`;
      return { code: "history_collected", message, time };
    }
    const message = `the TLS handshake fails for a certificate (${cause}); connect again with the current CA and certificates`;
    return /certificate/i.test(cause) ? { code: "unauthenticated", message, time } : undefined;
  }

  #checkCluster(gateway: Gateway, topology: Topology): void {
    if (!this.#topology) {
      this.#region ??= gateway.node?.region;
      this.metadata.set("tidemark-cluster-id", topology.clusterId);
      this.#applyTopology(topology);
    } else if (topology.clusterId !== this.#topology.clusterId) {
      const message = `${gateway.address} is in cluster ${topology.clusterId}, expected ${this.#topology.clusterId}`;
      throw new TidemarkError("unavailable", message);
    }
  }

  #addGateway(gateway: Gateway, topology: Topology): void {
    this.#checkCluster(gateway, topology);
    this.#refusal = undefined;
    this.#gateways.add(gateway);
    this.rankGateways();
  }
}

function addJitter(durationMs: number): number {
  return (durationMs * (1 + Math.random())) / 2;
}

function chooseRandomly<Value>(values: Value[]): Value | undefined {
  return values[Math.floor(Math.random() * values.length)];
}
