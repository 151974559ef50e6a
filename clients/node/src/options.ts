import type { ConnectionOptions } from 'node:tls';

export interface ClientOptions {
  username?: string;
  password?: string;
  /** Enables TLS on TCP connections. `{}` trusts the system's authorities. A Unix socket never has TLS. */
  tls?: ConnectionOptions;
  /** How long `connect` and each call retry. An attempt in progress can add the node's `timeout`. The default is 30,000. */
  timeoutMs?: number;
  /** How long the node keeps the handles of a client that has gone silent. The default is 10,000. */
  leaseMs?: number;
  /** How long a node may be silent before the client fails over. The default is 2,000. */
  failoverMs?: number;
  /** How long the client stays on another node before it tries to return to the first address. The default is 5,000. */
  returnDelayMs?: number;
  /** Receives the errors that no call can return, such as those of callbacks. The default writes them to standard error. */
  onError?: (error: unknown) => void;
}

export type Settings = ClientOptions & Required<Omit<ClientOptions, 'username' | 'password' | 'tls'>>;

const MIN_LEASE_MS = 100;
const MAX_DURATION_MS = 3_600_000;

function resolveDuration(name: string, value: number, minimum = 1): number {
  if (!Number.isInteger(value) || value < minimum || value > MAX_DURATION_MS) {
    throw new RangeError(`${name} is ${value}, but must be an integer from ${minimum} to ${MAX_DURATION_MS}`);
  }
  return value;
}

export function resolveSettings(options: ClientOptions): Settings {
  return {
    username: options.username,
    password: options.password,
    tls: options.tls,
    timeoutMs: resolveDuration('timeoutMs', options.timeoutMs ?? 30_000),
    leaseMs: resolveDuration('leaseMs', options.leaseMs ?? 10_000, MIN_LEASE_MS),
    failoverMs: resolveDuration('failoverMs', options.failoverMs ?? 2000),
    returnDelayMs: resolveDuration('returnDelayMs', options.returnDelayMs ?? 5000),
    onError: options.onError?.bind(options) ?? ((error) => console.error('roamkv:', error)),
  };
}

export function parseAddress(address: string): { path: string } | { host: string; port: number } {
  if (address.startsWith('/')) return { path: address };
  const [, bracketedHost, plainHost, port] = /^(?:\[(.+)\]|([^:/]+)):(\d{1,5})$/.exec(address) ?? [];
  const host = bracketedHost ?? plainHost;
  if (host === undefined || Number(port) > 65_535) {
    throw new TypeError(`address ${JSON.stringify(address)} is neither HOST:PORT nor the absolute path of a Unix socket`);
  }
  return { host, port: Number(port) };
}
