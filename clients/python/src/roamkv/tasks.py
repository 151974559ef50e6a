"""The background tasks of a client."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


class TaskSet:
    """Keeps a reference to each task, because the event loop keeps only a weak one."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def wait_for_tasks(self) -> None:
        while self._tasks:
            await asyncio.wait(self._tasks)

    def cancel_tasks(self) -> None:
        """Spares the calling task, which may be a callback that closes the client."""
        for task in self._tasks - {asyncio.current_task()}:
            task.cancel()
