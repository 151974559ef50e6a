import { randomUUID } from 'node:crypto';

/** Estimates cluster time from the monotonic clock, so that a wrong wall clock affects neither request ids nor generations. */
export class ClusterClock {
  #offsetMs = -Infinity;
  readonly clientId = randomUUID();
  #requestCount = 0;

  /** Each reply of TIME bounds the offset. The estimate is the best lower bound, unless the reply contradicts it. */
  addSample(clusterTimeMs: number, sentAt: number): void {
    const lowerBound = clusterTimeMs - performance.now();
    if (this.#offsetMs < lowerBound || this.#offsetMs > clusterTimeMs - sentAt) this.#offsetMs = lowerBound;
  }

  readTimeMs(): number {
    return Math.floor(performance.now() + this.#offsetMs);
  }

  createRequestId(): string {
    return `once@${this.readTimeMs()}:${this.clientId}.${(this.#requestCount++).toString(36)}`;
  }
}
