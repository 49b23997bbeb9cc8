from google.protobuf import duration_pb2 as _duration_pb2
from tidemark.v1 import directory_pb2 as _directory_pb2
from tidemark.v1 import types_pb2 as _types_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Route(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ROUTE_UNSPECIFIED: _ClassVar[Route]
    ROUTE_NEAREST: _ClassVar[Route]
    ROUTE_NEAREST_ONLY: _ClassVar[Route]
    ROUTE_LEASEHOLDER: _ClassVar[Route]
    ROUTE_LOCAL: _ClassVar[Route]
ROUTE_UNSPECIFIED: Route
ROUTE_NEAREST: Route
ROUTE_NEAREST_ONLY: Route
ROUTE_LEASEHOLDER: Route
ROUTE_LOCAL: Route

class ReadOptions(_message.Message):
    __slots__ = ("staleness", "timestamp", "max_staleness", "min_timestamp", "route", "trust_lease", "session_timestamp")
    STALENESS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    MAX_STALENESS_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    TRUST_LEASE_FIELD_NUMBER: _ClassVar[int]
    SESSION_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    staleness: _duration_pb2.Duration
    timestamp: int
    max_staleness: _duration_pb2.Duration
    min_timestamp: int
    route: Route
    trust_lease: bool
    session_timestamp: int
    def __init__(self, staleness: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., timestamp: _Optional[int] = ..., max_staleness: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., min_timestamp: _Optional[int] = ..., route: _Optional[_Union[Route, str]] = ..., trust_lease: bool = ..., session_timestamp: _Optional[int] = ...) -> None: ...

class Item(_message.Message):
    __slots__ = ("key", "value", "timestamp", "expires_at")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    timestamp: int
    expires_at: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., timestamp: _Optional[int] = ..., expires_at: _Optional[int] = ...) -> None: ...

class ServedBy(_message.Message):
    __slots__ = ("range_id", "node_id", "region", "role", "is_first_attempt")
    RANGE_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    IS_FIRST_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    range_id: int
    node_id: int
    region: str
    role: str
    is_first_attempt: bool
    def __init__(self, range_id: _Optional[int] = ..., node_id: _Optional[int] = ..., region: _Optional[str] = ..., role: _Optional[str] = ..., is_first_attempt: bool = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("keys", "options")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    options: ReadOptions
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ..., options: _Optional[_Union[ReadOptions, _Mapping]] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ("read_timestamp", "items", "served_by", "generation")
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    SERVED_BY_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    read_timestamp: int
    items: _containers.RepeatedCompositeFieldContainer[Item]
    served_by: _containers.RepeatedCompositeFieldContainer[ServedBy]
    generation: int
    def __init__(self, read_timestamp: _Optional[int] = ..., items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., served_by: _Optional[_Iterable[_Union[ServedBy, _Mapping]]] = ..., generation: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("prefix", "start", "end", "limit", "cursor", "options", "reverse", "keys_only")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    start: bytes
    end: bytes
    limit: int
    cursor: str
    options: ReadOptions
    reverse: bool
    keys_only: bool
    def __init__(self, prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., limit: _Optional[int] = ..., cursor: _Optional[str] = ..., options: _Optional[_Union[ReadOptions, _Mapping]] = ..., reverse: bool = ..., keys_only: bool = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("read_timestamp", "items", "served_by", "cursor", "generation")
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    SERVED_BY_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    read_timestamp: int
    items: _containers.RepeatedCompositeFieldContainer[Item]
    served_by: _containers.RepeatedCompositeFieldContainer[ServedBy]
    cursor: str
    generation: int
    def __init__(self, read_timestamp: _Optional[int] = ..., items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., served_by: _Optional[_Iterable[_Union[ServedBy, _Mapping]]] = ..., cursor: _Optional[str] = ..., generation: _Optional[int] = ...) -> None: ...

class CountRequest(_message.Message):
    __slots__ = ("prefix", "start", "end", "options")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    start: bytes
    end: bytes
    options: ReadOptions
    def __init__(self, prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., options: _Optional[_Union[ReadOptions, _Mapping]] = ...) -> None: ...

class CountResponse(_message.Message):
    __slots__ = ("read_timestamp", "count")
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    read_timestamp: int
    count: int
    def __init__(self, read_timestamp: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...

class AggregateRequest(_message.Message):
    __slots__ = ("prefix", "start", "end", "options", "group_segments", "separator", "values")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    GROUP_SEGMENTS_FIELD_NUMBER: _ClassVar[int]
    SEPARATOR_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    start: bytes
    end: bytes
    options: ReadOptions
    group_segments: int
    separator: bytes
    values: bool
    def __init__(self, prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., options: _Optional[_Union[ReadOptions, _Mapping]] = ..., group_segments: _Optional[int] = ..., separator: _Optional[bytes] = ..., values: bool = ...) -> None: ...

class Group(_message.Message):
    __slots__ = ("key", "count", "sum", "min", "max")
    KEY_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    SUM_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    count: int
    sum: int
    min: int
    max: int
    def __init__(self, key: _Optional[bytes] = ..., count: _Optional[int] = ..., sum: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ...) -> None: ...

class AggregateResponse(_message.Message):
    __slots__ = ("read_timestamp", "groups")
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    read_timestamp: int
    groups: _containers.RepeatedCompositeFieldContainer[Group]
    def __init__(self, read_timestamp: _Optional[int] = ..., groups: _Optional[_Iterable[_Union[Group, _Mapping]]] = ...) -> None: ...

class WriteOptions(_message.Message):
    __slots__ = ("if_timestamp", "min_timestamp", "max_timestamp", "request_id")
    IF_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    MAX_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    if_timestamp: int
    min_timestamp: int
    max_timestamp: int
    request_id: str
    def __init__(self, if_timestamp: _Optional[int] = ..., min_timestamp: _Optional[int] = ..., max_timestamp: _Optional[int] = ..., request_id: _Optional[str] = ...) -> None: ...

class PutRequest(_message.Message):
    __slots__ = ("key", "value", "options", "ttl", "expires_at")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    options: WriteOptions
    ttl: _duration_pb2.Duration
    expires_at: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ..., ttl: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., expires_at: _Optional[int] = ...) -> None: ...

class PutResponse(_message.Message):
    __slots__ = ("timestamp",)
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class DeleteRequest(_message.Message):
    __slots__ = ("key", "options")
    KEY_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    options: WriteOptions
    def __init__(self, key: _Optional[bytes] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ...) -> None: ...

class DeleteResponse(_message.Message):
    __slots__ = ("timestamp",)
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ("put", "delete")
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    put: PutRequest
    delete: DeleteRequest
    def __init__(self, put: _Optional[_Union[PutRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ...) -> None: ...

class WriteRequest(_message.Message):
    __slots__ = ("mutations",)
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    def __init__(self, mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ...) -> None: ...

class WriteResult(_message.Message):
    __slots__ = ("timestamp", "error")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    error: _types_pb2.Error
    def __init__(self, timestamp: _Optional[int] = ..., error: _Optional[_Union[_types_pb2.Error, _Mapping]] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[WriteResult]
    def __init__(self, results: _Optional[_Iterable[_Union[WriteResult, _Mapping]]] = ...) -> None: ...

class Check(_message.Message):
    __slots__ = ("key", "if_timestamp")
    KEY_FIELD_NUMBER: _ClassVar[int]
    IF_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    if_timestamp: int
    def __init__(self, key: _Optional[bytes] = ..., if_timestamp: _Optional[int] = ...) -> None: ...

class CommitWrite(_message.Message):
    __slots__ = ("key", "value", "is_deleted", "ttl", "expires_at", "delta")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    IS_DELETED_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    is_deleted: bool
    ttl: _duration_pb2.Duration
    expires_at: int
    delta: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., is_deleted: bool = ..., ttl: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., expires_at: _Optional[int] = ..., delta: _Optional[int] = ...) -> None: ...

class Interval(_message.Message):
    __slots__ = ("prefix", "start", "end")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    start: bytes
    end: bytes
    def __init__(self, prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class KVCommitRequest(_message.Message):
    __slots__ = ("writes", "checks", "read_keys", "read_intervals", "read_timestamp", "min_timestamp", "max_timestamp", "request_id", "conflict_count", "first_read_timestamp")
    WRITES_FIELD_NUMBER: _ClassVar[int]
    CHECKS_FIELD_NUMBER: _ClassVar[int]
    READ_KEYS_FIELD_NUMBER: _ClassVar[int]
    READ_INTERVALS_FIELD_NUMBER: _ClassVar[int]
    READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    MAX_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    CONFLICT_COUNT_FIELD_NUMBER: _ClassVar[int]
    FIRST_READ_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    writes: _containers.RepeatedCompositeFieldContainer[CommitWrite]
    checks: _containers.RepeatedCompositeFieldContainer[Check]
    read_keys: _containers.RepeatedScalarFieldContainer[bytes]
    read_intervals: _containers.RepeatedCompositeFieldContainer[Interval]
    read_timestamp: int
    min_timestamp: int
    max_timestamp: int
    request_id: str
    conflict_count: int
    first_read_timestamp: int
    def __init__(self, writes: _Optional[_Iterable[_Union[CommitWrite, _Mapping]]] = ..., checks: _Optional[_Iterable[_Union[Check, _Mapping]]] = ..., read_keys: _Optional[_Iterable[bytes]] = ..., read_intervals: _Optional[_Iterable[_Union[Interval, _Mapping]]] = ..., read_timestamp: _Optional[int] = ..., min_timestamp: _Optional[int] = ..., max_timestamp: _Optional[int] = ..., request_id: _Optional[str] = ..., conflict_count: _Optional[int] = ..., first_read_timestamp: _Optional[int] = ...) -> None: ...

class KVCommitResponse(_message.Message):
    __slots__ = ("timestamp",)
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class IncrementRequest(_message.Message):
    __slots__ = ("key", "delta", "options")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    delta: int
    options: WriteOptions
    def __init__(self, key: _Optional[bytes] = ..., delta: _Optional[int] = ..., options: _Optional[_Union[WriteOptions, _Mapping]] = ...) -> None: ...

class IncrementResponse(_message.Message):
    __slots__ = ("value", "timestamp")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    value: int
    timestamp: int
    def __init__(self, value: _Optional[int] = ..., timestamp: _Optional[int] = ...) -> None: ...

class DeleteRangeRequest(_message.Message):
    __slots__ = ("prefix", "start", "end", "all", "min_timestamp", "max_timestamp")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    ALL_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    MAX_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    start: bytes
    end: bytes
    all: bool
    min_timestamp: int
    max_timestamp: int
    def __init__(self, prefix: _Optional[bytes] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., all: bool = ..., min_timestamp: _Optional[int] = ..., max_timestamp: _Optional[int] = ...) -> None: ...

class DeleteRangeResponse(_message.Message):
    __slots__ = ("timestamp",)
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    def __init__(self, timestamp: _Optional[int] = ...) -> None: ...

class PipelineRequest(_message.Message):
    __slots__ = ("calls", "canceled_ids")
    CALLS_FIELD_NUMBER: _ClassVar[int]
    CANCELED_IDS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    canceled_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ..., canceled_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("id", "timeout", "get", "get_each", "scan", "put", "delete", "write", "commit", "increment", "delete_range", "count", "get_topology", "aggregate", "send_timestamp")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    GET_EACH_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    DELETE_RANGE_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    GET_TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    AGGREGATE_FIELD_NUMBER: _ClassVar[int]
    SEND_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    id: int
    timeout: _duration_pb2.Duration
    get: GetRequest
    get_each: GetRequest
    scan: ScanRequest
    put: PutRequest
    delete: DeleteRequest
    write: WriteRequest
    commit: KVCommitRequest
    increment: IncrementRequest
    delete_range: DeleteRangeRequest
    count: CountRequest
    get_topology: _directory_pb2.GetTopologyRequest
    aggregate: AggregateRequest
    send_timestamp: int
    def __init__(self, id: _Optional[int] = ..., timeout: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., get: _Optional[_Union[GetRequest, _Mapping]] = ..., get_each: _Optional[_Union[GetRequest, _Mapping]] = ..., scan: _Optional[_Union[ScanRequest, _Mapping]] = ..., put: _Optional[_Union[PutRequest, _Mapping]] = ..., delete: _Optional[_Union[DeleteRequest, _Mapping]] = ..., write: _Optional[_Union[WriteRequest, _Mapping]] = ..., commit: _Optional[_Union[KVCommitRequest, _Mapping]] = ..., increment: _Optional[_Union[IncrementRequest, _Mapping]] = ..., delete_range: _Optional[_Union[DeleteRangeRequest, _Mapping]] = ..., count: _Optional[_Union[CountRequest, _Mapping]] = ..., get_topology: _Optional[_Union[_directory_pb2.GetTopologyRequest, _Mapping]] = ..., aggregate: _Optional[_Union[AggregateRequest, _Mapping]] = ..., send_timestamp: _Optional[int] = ...) -> None: ...

class PipelineResponse(_message.Message):
    __slots__ = ("replies", "is_draining", "fragment", "is_last_fragment")
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    IS_DRAINING_FIELD_NUMBER: _ClassVar[int]
    FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FRAGMENT_FIELD_NUMBER: _ClassVar[int]
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    is_draining: bool
    fragment: bytes
    is_last_fragment: bool
    def __init__(self, replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., is_draining: bool = ..., fragment: _Optional[bytes] = ..., is_last_fragment: bool = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ("id", "error", "get", "scan", "put", "delete", "write", "commit", "increment", "delete_range", "count", "get_topology", "aggregate")
    ID_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    DELETE_RANGE_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    GET_TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    AGGREGATE_FIELD_NUMBER: _ClassVar[int]
    id: int
    error: _types_pb2.Error
    get: GetResponse
    scan: ScanResponse
    put: PutResponse
    delete: DeleteResponse
    write: WriteResponse
    commit: KVCommitResponse
    increment: IncrementResponse
    delete_range: DeleteRangeResponse
    count: CountResponse
    get_topology: _directory_pb2.GetTopologyResponse
    aggregate: AggregateResponse
    def __init__(self, id: _Optional[int] = ..., error: _Optional[_Union[_types_pb2.Error, _Mapping]] = ..., get: _Optional[_Union[GetResponse, _Mapping]] = ..., scan: _Optional[_Union[ScanResponse, _Mapping]] = ..., put: _Optional[_Union[PutResponse, _Mapping]] = ..., delete: _Optional[_Union[DeleteResponse, _Mapping]] = ..., write: _Optional[_Union[WriteResponse, _Mapping]] = ..., commit: _Optional[_Union[KVCommitResponse, _Mapping]] = ..., increment: _Optional[_Union[IncrementResponse, _Mapping]] = ..., delete_range: _Optional[_Union[DeleteRangeResponse, _Mapping]] = ..., count: _Optional[_Union[CountResponse, _Mapping]] = ..., get_topology: _Optional[_Union[_directory_pb2.GetTopologyResponse, _Mapping]] = ..., aggregate: _Optional[_Union[AggregateResponse, _Mapping]] = ...) -> None: ...
