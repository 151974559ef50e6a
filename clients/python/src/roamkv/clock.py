"""Cluster time and request ids."""

import itertools
import math
import uuid
from time import monotonic


class ClusterClock:
    """Estimates cluster time from the monotonic clock, so that a wrong wall clock affects neither request ids nor generations."""

    def __init__(self) -> None:
        self.client_id = uuid.uuid4().hex.encode()
        self._offset = -math.inf
        self._request_numbers = itertools.count()

    def add_sample(self, cluster_time: float, sent_at: float) -> None:
        """Each reply of TIME bounds the offset. The estimate is the best lower bound, unless the reply contradicts it."""
        lower_bound = cluster_time - monotonic()
        if not lower_bound <= self._offset <= cluster_time - sent_at:
            self._offset = lower_bound

    def read_milliseconds(self) -> int:
        return int((monotonic() + self._offset) * 1000)

    def create_request_id(self) -> bytes:
        return b"once@%d:%s.%x" % (self.read_milliseconds(), self.client_id, next(self._request_numbers))
