from google.protobuf import duration_pb2 as _duration_pb2
from tidemark.v1 import types_pb2 as _types_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetTopologyRequest(_message.Message):
    __slots__ = ("seen_history",)
    SEEN_HISTORY_FIELD_NUMBER: _ClassVar[int]
    seen_history: History
    def __init__(self, seen_history: _Optional[_Union[History, _Mapping]] = ...) -> None: ...

class GetTopologyResponse(_message.Message):
    __slots__ = ("topology", "is_outdated", "history_check")
    TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    IS_OUTDATED_FIELD_NUMBER: _ClassVar[int]
    HISTORY_CHECK_FIELD_NUMBER: _ClassVar[int]
    topology: _types_pb2.Topology
    is_outdated: bool
    history_check: HistoryCheck
    def __init__(self, topology: _Optional[_Union[_types_pb2.Topology, _Mapping]] = ..., is_outdated: bool = ..., history_check: _Optional[_Union[HistoryCheck, _Mapping]] = ...) -> None: ...

class HistoryCheck(_message.Message):
    __slots__ = ("is_lost", "history", "is_required")
    IS_LOST_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    IS_REQUIRED_FIELD_NUMBER: _ClassVar[int]
    is_lost: bool
    history: History
    is_required: bool
    def __init__(self, is_lost: bool = ..., history: _Optional[_Union[History, _Mapping]] = ..., is_required: bool = ...) -> None: ...

class History(_message.Message):
    __slots__ = ("generation", "expiration", "lineage", "complete_from", "is_recorded")
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    EXPIRATION_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FROM_FIELD_NUMBER: _ClassVar[int]
    IS_RECORDED_FIELD_NUMBER: _ClassVar[int]
    generation: int
    expiration: int
    lineage: _containers.RepeatedScalarFieldContainer[int]
    complete_from: int
    is_recorded: bool
    def __init__(self, generation: _Optional[int] = ..., expiration: _Optional[int] = ..., lineage: _Optional[_Iterable[int]] = ..., complete_from: _Optional[int] = ..., is_recorded: bool = ...) -> None: ...

class ListRangesRequest(_message.Message):
    __slots__ = ("start_key", "limit")
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    start_key: bytes
    limit: int
    def __init__(self, start_key: _Optional[bytes] = ..., limit: _Optional[int] = ...) -> None: ...

class ListRangesResponse(_message.Message):
    __slots__ = ("ranges", "is_outdated")
    RANGES_FIELD_NUMBER: _ClassVar[int]
    IS_OUTDATED_FIELD_NUMBER: _ClassVar[int]
    ranges: _containers.RepeatedCompositeFieldContainer[_types_pb2.Range]
    is_outdated: bool
    def __init__(self, ranges: _Optional[_Iterable[_Union[_types_pb2.Range, _Mapping]]] = ..., is_outdated: bool = ...) -> None: ...

class ListReplicasRequest(_message.Message):
    __slots__ = ("start", "end")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class ListReplicasResponse(_message.Message):
    __slots__ = ("replicas",)
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    replicas: _containers.RepeatedCompositeFieldContainer[ReadableReplica]
    def __init__(self, replicas: _Optional[_Iterable[_Union[ReadableReplica, _Mapping]]] = ...) -> None: ...

class ReadableReplica(_message.Message):
    __slots__ = ("start", "end", "oldest_timestamp", "closed_timestamp")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    OLDEST_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    CLOSED_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    start: bytes
    end: bytes
    oldest_timestamp: int
    closed_timestamp: int
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., oldest_timestamp: _Optional[int] = ..., closed_timestamp: _Optional[int] = ...) -> None: ...

class CreateHoldRequest(_message.Message):
    __slots__ = ("timestamp", "label", "allow_partial")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    ALLOW_PARTIAL_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    label: str
    allow_partial: bool
    def __init__(self, timestamp: _Optional[int] = ..., label: _Optional[str] = ..., allow_partial: bool = ...) -> None: ...

class CreateHoldResponse(_message.Message):
    __slots__ = ("hold",)
    HOLD_FIELD_NUMBER: _ClassVar[int]
    hold: _types_pb2.Hold
    def __init__(self, hold: _Optional[_Union[_types_pb2.Hold, _Mapping]] = ...) -> None: ...

class RenewHoldRequest(_message.Message):
    __slots__ = ("hold_id", "ttl")
    HOLD_ID_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    hold_id: int
    ttl: _duration_pb2.Duration
    def __init__(self, hold_id: _Optional[int] = ..., ttl: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class RenewHoldResponse(_message.Message):
    __slots__ = ("hold",)
    HOLD_FIELD_NUMBER: _ClassVar[int]
    hold: _types_pb2.Hold
    def __init__(self, hold: _Optional[_Union[_types_pb2.Hold, _Mapping]] = ...) -> None: ...

class ReleaseHoldRequest(_message.Message):
    __slots__ = ("hold_id",)
    HOLD_ID_FIELD_NUMBER: _ClassVar[int]
    hold_id: int
    def __init__(self, hold_id: _Optional[int] = ...) -> None: ...

class ReleaseHoldResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
