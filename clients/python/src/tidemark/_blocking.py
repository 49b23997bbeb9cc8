"""The blocking form: runs the asyncio client in a background thread, so the calls of all threads share batches."""

import asyncio
import functools
import inspect
import os
import sys
import threading
from collections.abc import Callable, Coroutine, Generator, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, Unpack

from ._client import AsyncClient, AsyncOperations, AsyncSession
from ._messages import create_argument_error
from ._transaction import AsyncTransaction
from ._types import (
    ClientOptions,
    Data,
    Item,
    ReadResult,
    Result,
    ScanOptions,
    TransactionResult,
    TransactionScanOptions,
)
from ._watch import WatchBatch, WatchOptions

Parameters = ParamSpec("Parameters")


class _LoopThread:
    """The event loop of all blocking clients in the process. It starts at the first call."""

    def __init__(self) -> None:
        self._lock = threading.RLock()  # A finalizer can make a call while its thread holds the lock.
        self._loop: asyncio.AbstractEventLoop | None = None
        self._process_id = 0
        self._thread: threading.Thread | None = None

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        if self._process_id not in (0, os.getpid()):
            coroutine.close()
            raise RuntimeError("gRPC does not survive a fork: call Client.connect only after it, or use spawn")
        if not self._can_wait():
            coroutine.close()
            raise RuntimeError("a finalizer cannot call the client on the client's own thread, or at interpreter exit")
        with self._lock:
            if self._loop is None:
                self._loop, self._process_id = asyncio.new_event_loop(), os.getpid()
                self._thread = threading.Thread(target=self._loop.run_forever, name="tidemark", daemon=True)
                self._thread.start()
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        except BaseException:
            future.cancel()  # After KeyboardInterrupt, the call must not be retried.
            raise

    def run_cleanup(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Like run_coroutine, but only schedules coroutine where waiting is impossible."""
        if self._loop and not self._can_wait():
            if sys.is_finalizing():
                coroutine.close()
            else:
                asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        else:
            self.run_coroutine(coroutine)

    def _can_wait(self) -> bool:
        """The cycle collector runs finalizers on any thread, and at interpreter exit a daemon thread has stopped."""
        return not sys.is_finalizing() and not (self._thread and self._thread.ident == threading.get_ident())


_loop_thread = _LoopThread()
_run_coroutine = _loop_thread.run_coroutine


def _make_blocking(
    method: Callable[Concatenate[AsyncOperations, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Operations", Parameters], Result]:
    def call_method(self: "Operations", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return _run_coroutine(method(self._operations, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method


class Transaction:
    """The blocking form of AsyncTransaction, for one thread."""

    def __init__(self, transaction: AsyncTransaction) -> None:
        self._transaction = transaction

    def put(self, key: Data, value: Data, *, ttl: float | None = None, expires_at: int | None = None) -> None:
        """Sets a key when the transaction commits. ttl and expires_at are those of PutOptions."""
        self._transaction.put(key, value, ttl=ttl, expires_at=expires_at)

    def delete(self, key: Data) -> None:
        """Removes a key when the transaction commits."""
        self._transaction.delete(key)

    def add(self, key: Data, delta: int) -> None:
        """Adds to a decimal int64 when the transaction commits. It conflicts only if the function also reads key."""
        self._transaction.add(key, delta)

    def get(self, key: Data) -> Item | None:
        """Reads one key. Returns None if it is absent."""
        return _run_coroutine(self._transaction.get(key))

    def get_many(self, keys: Sequence[Data]) -> list[Item]:
        """Returns those of keys that exist, in request order."""
        return _run_coroutine(self._transaction.get_many(keys))

    def scan(self, **options: Unpack[TransactionScanOptions]) -> Iterator[Item]:
        """Iterates over the selected keys in order, with the writes that precede the iteration."""
        items = self._transaction.scan(**options)

        async def fetch_item() -> Item | None:
            return await anext(items, None)

        while item := _run_coroutine(fetch_item()):
            yield item


class Operations:
    """The operations of a client and of its sessions. Each is thread-safe, and raises TidemarkError."""

    def __init__(self, operations: AsyncOperations) -> None:
        self._operations = operations

    get = _make_blocking(AsyncOperations.get)
    get_many = _make_blocking(AsyncOperations.get_many)
    scan_page = _make_blocking(AsyncOperations.scan_page)
    count = _make_blocking(AsyncOperations.count)
    aggregate = _make_blocking(AsyncOperations.aggregate)
    create_hold = _make_blocking(AsyncOperations.create_hold)
    renew_hold = _make_blocking(AsyncOperations.renew_hold)
    release_hold = _make_blocking(AsyncOperations.release_hold)
    put = _make_blocking(AsyncOperations.put)
    delete = _make_blocking(AsyncOperations.delete)
    write_batch = _make_blocking(AsyncOperations.write_batch)
    delete_range = _make_blocking(AsyncOperations.delete_range)
    increment = _make_blocking(AsyncOperations.increment)
    commit = _make_blocking(AsyncOperations.commit)

    def transact(
        self, run: Callable[[Transaction], Result], *, timeout: float | None = None, skip_request_id: bool = False
    ) -> TransactionResult[Result]:
        """Calls run on this thread with a snapshot, and commits its writes, unless it raises an exception.

        After a conflict, run is called again with a newer snapshot, so it should have no other effects.
        That also holds for a run that fails or writes nothing.
        timeout bounds all runs together. Without it, each read and commit has the client's timeout.
        """
        history = self._operations._begin_transaction(timeout, skip_request_id)
        try:
            while True:
                transaction = AsyncTransaction(history)
                try:
                    value = run(Transaction(transaction))
                except Exception as error:
                    if _run_coroutine(transaction._confirm_error(error)):
                        raise
                    continue
                if inspect.isawaitable(value):
                    raise create_argument_error("run", run, "a blocking function; use AsyncClient for a coroutine")
                if (timestamp := _run_coroutine(transaction._try_commit())) is not None:
                    return TransactionResult(value, timestamp)
        finally:
            history.reservation.stop_renewal()

    def scan_pages(self, **options: Unpack[ScanOptions]) -> Iterator[ReadResult]:
        """Iterates over the pages of one snapshot. The timeout applies to each page."""
        pages = self._operations.scan_pages(**options)

        async def fetch_page() -> ReadResult | None:
            return await anext(pages, None)

        while page := _run_coroutine(fetch_page()):
            yield page

    def scan(self, **options: Unpack[ScanOptions]) -> Iterator[Item]:
        """Iterates over the items of one snapshot, in key order. The timeout applies to each page."""
        for page in self.scan_pages(**options):
            yield from page.items


class Session(Operations):
    """Its reads with staleness, max_staleness or min_timestamp see its own writes."""

    _operations: AsyncSession

    def get_timestamp(self) -> int:
        """Returns the highest timestamp that the session has written or observed."""
        return self._operations.get_timestamp()

    def observe_timestamp(self, timestamp: int) -> None:
        """Makes later reads see everything up to timestamp, such as the writes of a session in another process."""

        async def observe_in_loop() -> None:
            self._operations.observe_timestamp(timestamp)

        _run_coroutine(observe_in_loop())


class Client(Operations):
    """A blocking client. Create it with connect, and share it between threads."""

    _operations: AsyncClient

    @classmethod
    def connect(cls, addresses: Sequence[str], **options: Unpack[ClientOptions]) -> Self:
        """Connects to any of addresses (HOST:PORT), and finds the other nodes through it."""
        return cls(_run_coroutine(AsyncClient.connect(addresses, **options)))

    def watch(self, **options: Unpack[WatchOptions]) -> Generator[WatchBatch, None, None]:
        """The blocking form of AsyncClient.watch."""
        batches = self._operations.watch(**options)

        async def fetch_batch() -> WatchBatch:
            return await anext(batches)

        while True:  # The event loop closes batches once it is unreferenced.
            yield _run_coroutine(fetch_batch())

    def create_session(self) -> Session:
        """Returns a session that reads its own writes. It uses the client's connections, and needs no closing."""
        return Session(self._operations.create_session())

    def close(self) -> None:
        """Fails the calls in progress, and closes the connections."""
        _loop_thread.run_cleanup(self._operations.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
