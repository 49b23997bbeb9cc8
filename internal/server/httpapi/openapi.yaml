openapi: 3.0.3
info:
  title: Tidemark data API
  version: "1"
  description: >-
    Every node serves this API on its --http port. Keys and values are UTF-8 text, or base64 with encoding=base64.
    Omit an option that you do not use: unknown, empty and null options are refused.
    A write that fails with any code but outcome_unknown never takes effect. A broken connection, and a proxy's 502 or 504, also leave the outcome unknown.
servers:
  - url: /
security:
  - token: []
  - {}

x-anchors:
  timestamp: &timestamp {type: string, pattern: "^[0-9]+$", description: Unix nanoseconds.}
  time: &time {type: string, description: Unix nanoseconds or an RFC 3339 time.}
  duration: &duration {type: string, description: "A duration such as 500ms, 3s or 2880h."}
  text: &text {type: string}
  flag: &flag {type: boolean}
  encoding: &encoding {type: string, enum: [utf8, base64]}
  failure: &failure {$ref: "#/components/responses/Failure"}
  parameters:
    - &encodingParameter {name: encoding, in: query, schema: *encoding, description: How keys and values are written. The default is utf8.}
    - &timeout {name: timeout, in: query, schema: *duration, description: "The default is 5s, and the maximum 10m."}
    - &staleness {name: staleness, in: query, schema: *duration, description: "Read exactly this far in the past. Give at most one of staleness, timestamp, max_staleness and min_timestamp. Without any, the read is strong."}
    - &atTimestamp {name: timestamp, in: query, schema: *time, description: Read exactly at this time.}
    - &maxStaleness {name: max_staleness, in: query, schema: *duration, description: Read the newest nearby data that is at most this old.}
    - &minTimestamp {name: min_timestamp, in: query, schema: *time, description: Read the newest nearby data that is at least this new.}
    - &route {name: route, in: query, schema: {type: string, enum: [nearest, nearest_only, local, leaseholder]}, description: Which replicas may answer.}
    - &trustLease {name: trust_lease, in: query, schema: *flag, description: "Saves a strong read a round trip, but relies on running clocks."}
    - &prefix {name: prefix, in: query, schema: *text, description: Excludes start and end.}
    - &start {name: start, in: query, schema: *text, description: The lowest key.}
    - &end {name: end, in: query, schema: *text, description: The first key that is not included.}
    - &cursor {name: cursor, in: query, schema: *text, description: Continues from an earlier reply.}
  postParameters: &postParameters [*encodingParameter, *timeout]
  requestFields: &requestFields
    encoding: *encoding
    timeout: *duration
  boundFields: &boundFields
    min_timestamp: {<<: *time, description: Commit at or above this time.}
    max_timestamp: {<<: *time, description: Fail with timestamp_refused rather than commit above this time.}
  optionFields: &optionFields
    <<: *boundFields
    request_id: {type: string, description: "For at least 24 hours, a repeat with the same key and ID returns the first result. Use a UUIDv7."}
  ifTimestamp: &ifTimestamp {<<: *timestamp, description: "The version that the key must have, or 0 if it must be absent."}
  rowFields: &rowFields
    key: *text
    value: {type: string, description: Required for a put.}
    ttl: {<<: *duration, description: The row expires this long after its commit.}
    expires_at: {<<: *time, description: The row expires at this time. Excludes ttl.}
  intervalFields: &intervalFields {prefix: *text, start: *text, end: *text}
  readResponses: &readResponses
    "200": {description: The rows that exist., content: {application/json: {schema: {$ref: "#/components/schemas/ReadResult"}}}}
    default: *failure
  writeResponses: &writeResponses
    "200": {description: The write is durable., content: {application/json: {schema: {$ref: "#/components/schemas/WriteResult"}}}}
    default: *failure
  holdResponses: &holdResponses
    "200": {description: The hold., content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
    default: *failure

paths:
  /v1/get:
    get:
      operationId: get
      summary: Read up to 10,000 keys at one timestamp
      parameters: [{name: key, in: query, required: true, schema: {type: array, items: *text}}, *staleness, *atTimestamp, *maxStaleness, *minTimestamp, *route, *trustLease, *encodingParameter, *timeout]
      responses: *readResponses
  /v1/scan:
    get:
      operationId: scan
      summary: Read a page of an interval. The scan is finished when a page has no cursor
      parameters: [*prefix, *start, *end, *cursor,
        {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000}, description: "The most rows of the page. The default is 1,000."},
        {name: reverse, in: query, schema: *flag}, {name: keys_only, in: query, schema: *flag},
        *staleness, *atTimestamp, *maxStaleness, *minTimestamp, *route, *trustLease, *encodingParameter, *timeout]
      responses: *readResponses
  /v1/count:
    get:
      operationId: count
      summary: Count the keys of an interval
      parameters: [*prefix, *start, *end, *staleness, *atTimestamp, *maxStaleness, *minTimestamp, *route, *trustLease, *encodingParameter, *timeout]
      responses:
        "200": {description: The count., content: {application/json: {schema: {$ref: "#/components/schemas/CountResult"}}}}
        default: *failure
  /v1/aggregate:
    get:
      operationId: aggregate
      summary: Count and sum the keys of an interval, in up to 100,000 groups
      parameters: [*prefix, *start, *end,
        {name: group_segments, in: query, schema: {type: integer, minimum: 0, maximum: 4096},
          description: "The number of a key's first segments that form its group. A shorter key is its own group. The default, 0, gives one group."},
        {name: separator, in: query, schema: *text, description: Divides a key into segments. The default is a slash.},
        {name: values, in: query, schema: *flag, description: "Also read each value as a decimal int64, for sum, min and max."},
        *staleness, *atTimestamp, *maxStaleness, *minTimestamp, *route, *trustLease, *encodingParameter, *timeout]
      responses:
        "200": {description: "The groups in key order. Without group_segments there is exactly one.", content: {application/json: {schema: {$ref: "#/components/schemas/AggregateResult"}}}}
        default: *failure
  /v1/watch:
    get:
      operationId: watch
      summary: Stream the changes of an interval
      parameters: [*prefix, *start, *end, *cursor,
        {name: timestamp, in: query, schema: *time, description: Send the changes above this time. The default is now.},
        {name: snapshot, in: query, schema: *flag, description: First send the rows at that timestamp.}, *encodingParameter, *timeout]
      responses:
        "200": {description: An endless stream with one such object per line., content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/WatchLine"}}}}
        default: *failure
  /v1/put:
    post:
      operationId: put
      summary: Write a key
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PutRequest"}}}}
      responses: *writeResponses
  /v1/delete:
    post:
      operationId: delete
      summary: Delete a key
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DeleteRequest"}}}}
      responses: *writeResponses
  /v1/write:
    post:
      operationId: write
      summary: Run up to 10,000 independent puts and deletes, which are neither atomic nor ordered
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BatchRequest"}}}}
      responses:
        "200": {description: "One result for each write, in order. Check each for an error.", content: {application/json: {schema: {$ref: "#/components/schemas/BatchResults"}}}}
        default: *failure
  /v1/commit:
    post:
      operationId: commit
      summary: Write several keys at one timestamp, if the checks and reads still hold
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CommitRequest"}}}}
      responses: *writeResponses
  /v1/increment:
    post:
      operationId: increment
      summary: Add to a decimal int64
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/IncrementRequest"}}}}
      responses: *writeResponses
  /v1/delete-range:
    post:
      operationId: deleteRange
      summary: Delete all keys of an interval
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DeleteRangeRequest"}}}}
      responses: *writeResponses
  /v1/create-hold:
    post:
      operationId: createHold
      summary: Keep a timestamp readable beyond the retention
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateHoldRequest"}}}}
      responses: *holdResponses
  /v1/renew-hold:
    post:
      operationId: renewHold
      summary: Extend a hold. It fails with condition_failed if the hold has ended
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RenewHoldRequest"}}}}
      responses: *holdResponses
  /v1/release-hold:
    post:
      operationId: releaseHold
      summary: End a hold. It also succeeds if the hold has ended
      parameters: *postParameters
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReleaseHoldRequest"}}}}
      responses:
        "200": {description: The hold has ended., content: {application/json: {schema: {type: object}}}}
        default: *failure
  /v1/openapi.json:
    get:
      operationId: getOpenAPI
      summary: Get this description
      responses:
        "200": {description: This description., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: *failure

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A node with TLS needs a token or a client certificate.}
  responses:
    Failure:
      description: The request has failed. The status follows from the code.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
  schemas:
    PutRequest:
      type: object
      required: [key, value]
      properties: {<<: [*rowFields, *optionFields, *requestFields], if_timestamp: *ifTimestamp}
    DeleteRequest:
      type: object
      required: [key]
      properties: {<<: [*optionFields, *requestFields], key: *text, if_timestamp: *ifTimestamp}
    BatchRequest:
      type: object
      required: [writes]
      properties: {<<: *requestFields, writes: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/BatchWrite"}}}
    BatchWrite:
      type: object
      required: [key]
      properties: {<<: [*rowFields, *optionFields], is_deleted: *flag, if_timestamp: *ifTimestamp}
    CommitRequest:
      type: object
      required: [writes]
      properties:
        <<: [*optionFields, *requestFields]
        writes: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/CommitWrite"}}
        checks: {type: array, items: {$ref: "#/components/schemas/Check"}}
        read_timestamp: {<<: *time, description: The commit fails if a row of read_keys or read_intervals has changed since.}
        read_keys: {type: array, items: *text}
        read_intervals: {type: array, items: {$ref: "#/components/schemas/Interval"}}
        conflict_count: {type: integer, minimum: 0, description: The number of earlier conflicts of this transaction.}
        first_read_timestamp: {<<: *time, description: The read_timestamp of its first run.}
    CommitWrite:
      type: object
      required: [key]
      properties: {<<: *rowFields, is_deleted: *flag, delta: {type: integer, format: int64, description: Adds to a decimal int64 in place of a put. A decimal string is accepted too.}}
    Check:
      type: object
      required: [key, if_timestamp]
      properties: {key: *text, if_timestamp: *ifTimestamp}
    Interval:
      type: object
      properties: *intervalFields
    IncrementRequest:
      type: object
      required: [key, delta]
      properties: {<<: [*optionFields, *requestFields], key: *text, if_timestamp: *ifTimestamp, delta: {type: integer, format: int64, description: A decimal string is accepted too.}}
    DeleteRangeRequest:
      type: object
      properties: {<<: [*intervalFields, *boundFields, *requestFields], all: {type: boolean, description: Deletes every key. Excludes the bounds.}}
    CreateHoldRequest:
      type: object
      required: [timestamp]
      properties:
        <<: *requestFields
        timestamp: *time
        ttl: {<<: *duration, description: "The default and the minimum are 10s, and the maximum is 168h."}
        label: {type: string, description: Tells an operator what the hold is for.}
        allow_partial: {type: boolean, description: Succeed even if a replica may have collected the timestamp.}
    RenewHoldRequest:
      type: object
      required: [hold_id, ttl]
      properties: {<<: *requestFields, hold_id: *text, ttl: {<<: *duration, description: The hold lasts at least this long from now. At most 168h.}}
    ReleaseHoldRequest:
      type: object
      required: [hold_id]
      properties: {<<: *requestFields, hold_id: *text}
    ReadResult:
      type: object
      required: [read_timestamp, items, served_by]
      properties:
        read_timestamp: *timestamp
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
        served_by: {type: array, items: {$ref: "#/components/schemas/ServedBy"}}
        cursor: {type: string, description: Only if the scan is not finished.}
    Item:
      type: object
      required: [key, timestamp]
      properties: {key: *text, value: {type: string, description: Absent with keys_only.}, timestamp: *timestamp, expires_at: *timestamp}
    ServedBy:
      type: object
      required: [range_id, node_id, region, role, is_first_attempt]
      properties:
        range_id: {type: integer, format: int64}
        node_id: {type: integer, format: int64}
        region: *text
        role: {type: string, enum: [follower, leaseholder]}
        is_first_attempt: *flag
    CountResult:
      type: object
      required: [read_timestamp, count]
      properties: {read_timestamp: *timestamp, count: {type: integer, format: int64}}
    AggregateResult:
      type: object
      required: [read_timestamp, groups]
      properties: {read_timestamp: *timestamp, groups: {type: array, items: {$ref: "#/components/schemas/Group"}}}
    Group:
      type: object
      description: The key has no final separator. Only a request with values gets sum, min and max. A group with count 0 has no min or max.
      required: [key, count]
      properties:
        key: *text
        count: {type: integer, format: int64}
        sum: {type: integer, format: int64}
        min: {type: integer, format: int64}
        max: {type: integer, format: int64}
    WatchLine:
      type: object
      description: A change of a key, a deleted interval, a position, or as the last line an error.
      properties:
        key: *text
        value: *text
        start: *text
        end: *text
        timestamp: *timestamp
        expires_at: *timestamp
        is_deleted: *flag
        is_expired: *flag
        is_snapshot: *flag
        resolved_timestamp: {<<: *timestamp, description: Every change at or below it has been sent.}
        cursor: *text
        error: {$ref: "#/components/schemas/Error"}
    WriteResult:
      type: object
      required: [timestamp]
      properties: {timestamp: *timestamp, value: {type: string, description: The sum of an increment.}}
    BatchResults:
      type: object
      required: [results]
      properties: {results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}}
    BatchResult:
      type: object
      description: Has either a timestamp or an error.
      properties: {timestamp: *timestamp, error: {$ref: "#/components/schemas/Error"}}
    Hold:
      type: object
      required: [hold_id, timestamp, ttl, label, is_partial]
      properties: {hold_id: *text, timestamp: *timestamp, ttl: {type: string, description: "The remaining seconds, such as 90s."}, label: *text, is_partial: *flag}
    Failure:
      type: object
      required: [error]
      properties: {error: {$ref: "#/components/schemas/Error"}}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid_argument, condition_failed, timestamp_refused, not_closed, no_local_replica, history_collected,
            unavailable, overloaded, unauthenticated, permission_denied, outcome_unknown]
        message: *text
        key: {type: string, description: The key of a commit's conflict.}
        key_base64: {type: string, description: Replaces a key that is not UTF-8.}
        current_timestamp: {<<: *timestamp, description: "For condition_failed, the key's version."}
        closed_timestamp: {<<: *timestamp, description: "For not_closed, the newest timestamp that the route serves."}
        oldest_timestamp: {<<: *timestamp, description: "For history_collected, the oldest readable timestamp."}
        expiration_timestamp: {<<: *timestamp, description: "For outcome_unknown, the write commits at or below it, or never."}
        reason: {type: string, description: "For overloaded, the resource that is short: reads, writes, transactions, range, memory, storage, disk_space, connections, rate, limit or unknown."}
        retry_after: {type: string, description: "For overloaded, the time to wait before a retry, such as 500ms."}
