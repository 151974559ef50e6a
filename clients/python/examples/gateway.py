"""A device gateway. Usage: python gateway.py PORT LOCAL_NODE_ADDRESS [OTHER_NODE_ADDRESS ...]

A TCP connection carries the lines of one or more devices, and each line starts with a device's id.
A device sends "connect", "count", "ack CURSOR" and "bye". It receives "ready", "count N", "push CURSOR TEXT" and "closed".
A back end pushes with: ROAM.ENQUEUE device:ID TEXT
"""

import asyncio
import contextlib
import os
import sys

import roamkv


async def serve_connection(client: roamkv.Client, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    sessions: dict[str, asyncio.Task[roamkv.Session]] = {}

    async def handle_line(device_id: str = "", verb: str = "", acked_cursor: str = "0", *_: str) -> None:
        sent_cursor = "0"

        def send_line(text: str) -> None:
            writer.write(f"{device_id} {text}\n".encode())

        async def push_queue(session: roamkv.Session) -> None:
            nonlocal sent_cursor
            while entries := (await session.read_queue(sent_cursor)).entries:
                for sent_cursor, value in entries:
                    send_line(f"push {sent_cursor} {value.decode(errors='replace')}")

        async def connect_device() -> roamkv.Session:
            session = await client.acquire(
                f"device:{device_id}", will=device_id, on_change=push_queue, on_lost=lambda _: send_line("closed")
            )
            send_line("ready")
            return session

        if verb == "connect":
            sessions[device_id] = asyncio.create_task(connect_device())
        try:
            # A device may send further lines before it is ready.
            session = await (sessions.pop(device_id) if verb == "bye" else sessions[device_id])
            if verb == "count":
                send_line(f"count {await session.call('HINCRBY', 'messages', 1)}")
            elif verb == "ack":
                await session.trim_queue(acked_cursor)
            elif verb == "bye":
                await session.release()
                send_line("closed")
        except (roamkv.RoamError, KeyError) as error:
            send_line(f"error {error!r}")

    async def abandon_session(connecting: asyncio.Task[roamkv.Session]) -> None:
        with contextlib.suppress(roamkv.RoamError):
            await (await connecting).abandon()

    async with asyncio.TaskGroup() as handlers:
        with contextlib.suppress(OSError, ValueError):
            async for line in reader:
                handlers.create_task(handle_line(*line.decode().split()))
    writer.close()
    # Each device that has not sent "bye" gets its will, unless it has connected elsewhere.
    await asyncio.gather(*map(abandon_session, sessions.values()))


async def main(port: str, *addresses: str) -> None:
    async with await roamkv.connect(addresses, password=os.environ.get("ROAMKV_PASSWORD")) as client:
        await asyncio.start_server(lambda reader, writer: serve_connection(client, reader, writer), "127.0.0.1", int(port))
        print("listening", flush=True)
        await client.handle_events(lambda event: print("will", event.data.decode(errors="replace"), flush=True))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
