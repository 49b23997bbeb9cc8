from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Membership(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    MEMBERSHIP_UNSPECIFIED: _ClassVar[Membership]
    MEMBERSHIP_ACTIVE: _ClassVar[Membership]
    MEMBERSHIP_DRAINING: _ClassVar[Membership]
    MEMBERSHIP_DECOMMISSIONING: _ClassVar[Membership]
    MEMBERSHIP_REMOVED: _ClassVar[Membership]
MEMBERSHIP_UNSPECIFIED: Membership
MEMBERSHIP_ACTIVE: Membership
MEMBERSHIP_DRAINING: Membership
MEMBERSHIP_DECOMMISSIONING: Membership
MEMBERSHIP_REMOVED: Membership

class Error(_message.Message):
    __slots__ = ("code", "message", "timestamp", "key", "reason", "retry_after")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    timestamp: int
    key: bytes
    reason: str
    retry_after: _duration_pb2.Duration
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ..., timestamp: _Optional[int] = ..., key: _Optional[bytes] = ..., reason: _Optional[str] = ..., retry_after: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class Node(_message.Message):
    __slots__ = ("id", "region", "address", "http_address", "membership", "epoch", "is_live", "is_system_member", "zone", "is_read_only")
    ID_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    MEMBERSHIP_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    IS_LIVE_FIELD_NUMBER: _ClassVar[int]
    IS_SYSTEM_MEMBER_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    IS_READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    id: int
    region: str
    address: str
    http_address: str
    membership: Membership
    epoch: int
    is_live: bool
    is_system_member: bool
    zone: str
    is_read_only: bool
    def __init__(self, id: _Optional[int] = ..., region: _Optional[str] = ..., address: _Optional[str] = ..., http_address: _Optional[str] = ..., membership: _Optional[_Union[Membership, str]] = ..., epoch: _Optional[int] = ..., is_live: bool = ..., is_system_member: bool = ..., zone: _Optional[str] = ..., is_read_only: bool = ...) -> None: ...

class Replica(_message.Message):
    __slots__ = ("node_id", "is_learner", "replica_id", "is_non_voter")
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    IS_LEARNER_FIELD_NUMBER: _ClassVar[int]
    REPLICA_ID_FIELD_NUMBER: _ClassVar[int]
    IS_NON_VOTER_FIELD_NUMBER: _ClassVar[int]
    node_id: int
    is_learner: bool
    replica_id: int
    is_non_voter: bool
    def __init__(self, node_id: _Optional[int] = ..., is_learner: bool = ..., replica_id: _Optional[int] = ..., is_non_voter: bool = ...) -> None: ...

class Range(_message.Message):
    __slots__ = ("range_id", "generation", "start", "end", "replicas", "leaseholder", "lease_sequence")
    RANGE_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    LEASEHOLDER_FIELD_NUMBER: _ClassVar[int]
    LEASE_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    range_id: int
    generation: int
    start: bytes
    end: bytes
    replicas: _containers.RepeatedCompositeFieldContainer[Replica]
    leaseholder: int
    lease_sequence: int
    def __init__(self, range_id: _Optional[int] = ..., generation: _Optional[int] = ..., start: _Optional[bytes] = ..., end: _Optional[bytes] = ..., replicas: _Optional[_Iterable[_Union[Replica, _Mapping]]] = ..., leaseholder: _Optional[int] = ..., lease_sequence: _Optional[int] = ...) -> None: ...

class RoundTrip(_message.Message):
    __slots__ = ("first_region", "second_region", "duration")
    FIRST_REGION_FIELD_NUMBER: _ClassVar[int]
    SECOND_REGION_FIELD_NUMBER: _ClassVar[int]
    DURATION_FIELD_NUMBER: _ClassVar[int]
    first_region: str
    second_region: str
    duration: _duration_pb2.Duration
    def __init__(self, first_region: _Optional[str] = ..., second_region: _Optional[str] = ..., duration: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class Topology(_message.Message):
    __slots__ = ("cluster_id", "node_id", "clock", "nodes", "simulated_round_trips", "excess_clock_offset", "generation", "time_of_day_floor", "age_clock", "age_floor", "is_clock_estimated", "age_expiration", "restarts", "unrecorded_restarts", "cluster_version", "time_of_day_offset")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    CLOCK_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    SIMULATED_ROUND_TRIPS_FIELD_NUMBER: _ClassVar[int]
    EXCESS_CLOCK_OFFSET_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    TIME_OF_DAY_FLOOR_FIELD_NUMBER: _ClassVar[int]
    AGE_CLOCK_FIELD_NUMBER: _ClassVar[int]
    AGE_FLOOR_FIELD_NUMBER: _ClassVar[int]
    IS_CLOCK_ESTIMATED_FIELD_NUMBER: _ClassVar[int]
    AGE_EXPIRATION_FIELD_NUMBER: _ClassVar[int]
    RESTARTS_FIELD_NUMBER: _ClassVar[int]
    UNRECORDED_RESTARTS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    TIME_OF_DAY_OFFSET_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    node_id: int
    clock: int
    nodes: _containers.RepeatedCompositeFieldContainer[Node]
    simulated_round_trips: _containers.RepeatedCompositeFieldContainer[RoundTrip]
    excess_clock_offset: _duration_pb2.Duration
    generation: int
    time_of_day_floor: int
    age_clock: int
    age_floor: int
    is_clock_estimated: bool
    age_expiration: int
    restarts: _containers.RepeatedCompositeFieldContainer[TimeRestart]
    unrecorded_restarts: _containers.RepeatedCompositeFieldContainer[TimeRestart]
    cluster_version: int
    time_of_day_offset: _duration_pb2.Duration
    def __init__(self, cluster_id: _Optional[str] = ..., node_id: _Optional[int] = ..., clock: _Optional[int] = ..., nodes: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., simulated_round_trips: _Optional[_Iterable[_Union[RoundTrip, _Mapping]]] = ..., excess_clock_offset: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., generation: _Optional[int] = ..., time_of_day_floor: _Optional[int] = ..., age_clock: _Optional[int] = ..., age_floor: _Optional[int] = ..., is_clock_estimated: bool = ..., age_expiration: _Optional[int] = ..., restarts: _Optional[_Iterable[_Union[TimeRestart, _Mapping]]] = ..., unrecorded_restarts: _Optional[_Iterable[_Union[TimeRestart, _Mapping]]] = ..., cluster_version: _Optional[int] = ..., time_of_day_offset: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class TimeRestart(_message.Message):
    __slots__ = ("age_floor", "step_start")
    AGE_FLOOR_FIELD_NUMBER: _ClassVar[int]
    STEP_START_FIELD_NUMBER: _ClassVar[int]
    age_floor: int
    step_start: int
    def __init__(self, age_floor: _Optional[int] = ..., step_start: _Optional[int] = ...) -> None: ...

class VersionRange(_message.Message):
    __slots__ = ("min", "max")
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    min: int
    max: int
    def __init__(self, min: _Optional[int] = ..., max: _Optional[int] = ...) -> None: ...

class Hold(_message.Message):
    __slots__ = ("id", "timestamp", "ttl", "label", "is_partial")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    IS_PARTIAL_FIELD_NUMBER: _ClassVar[int]
    id: int
    timestamp: int
    ttl: _duration_pb2.Duration
    label: str
    is_partial: bool
    def __init__(self, id: _Optional[int] = ..., timestamp: _Optional[int] = ..., ttl: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., label: _Optional[str] = ..., is_partial: bool = ...) -> None: ...
