"""Usage: action.py ADDRESS ACTION. The client of TestConnections in connection_test.go."""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress

from tidemark import AsyncClient, AsyncTransaction, TidemarkError

LARGE_VALUE = bytes(100_000)


async def get_until_found(client: AsyncClient) -> None:
    while not (await client.get("key", staleness=3)).value:  # noqa: ASYNC110
        await asyncio.sleep(0.01)


async def open_watches(client: AsyncClient, watch_count: int) -> None:
    watches = [client.watch() for _ in range(watch_count)]
    await asyncio.gather(*(anext(watch) for watch in watches))
    for watch in watches:
        await watch.aclose()


async def get_after_burst(client: AsyncClient) -> None:
    puts = [client.put(str(index), bytes(30_000), timeout=1, skip_request_id=True) for index in range(300)]
    await asyncio.gather(*puts, return_exceptions=True)
    await open_watches(client, 1)
    await get_until_found(client)


async def read_in_transaction(client: AsyncClient) -> None:
    """Prints the values of the last run. The function ignores the errors of its reads."""

    async def read_values(transaction: AsyncTransaction) -> list[bytes]:
        items = []
        with suppress(TidemarkError):
            items += await transaction.get_many(["a"])
            items += await transaction.get_many(["b"])
            items += [item async for item in transaction.scan(prefix="c")]
        return [item.value for item in items]

    print(b"".join((await client.transact(read_values)).value).decode(), end=" ")


ACTIONS: dict[str, Callable[[AsyncClient], Awaitable[object]]] = {
    "get": get_until_found,
    "burst": get_after_burst,
    "put-large": lambda client: client.put("key", LARGE_VALUE),
    "put-large-without-id": lambda client: client.put("key", LARGE_VALUE, skip_request_id=True),
    "transact": read_in_transaction,
    "watch": lambda client: open_watches(client, 1),
    "watch-many": lambda client: open_watches(client, 300),
}


async def run_action(address: str, action: str) -> None:
    async with await AsyncClient.connect([address], timeout=300) as client:
        try:
            await ACTIONS[action](client)
            print("ok")
        except TidemarkError as error:
            print(error.code, error.timestamp)
            print(error, file=sys.stderr)


if __name__ == "__main__":
    asyncio.run(run_action(*sys.argv[1:]))
