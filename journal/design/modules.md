# Modules

## Problem

Adding the library raised an application's gRPC from 1.70 to 1.83 and its go-redis from 9.7 to 9.24, although it linked neither. Go selects versions
from every requirement in `go.mod`, including those of tests and commands. gRPC came from the benchmark's etcd target, and go-redis from the importer and three test packages.

## Options

| Option | Result |
|---|---|
| A build tag on the etcd target | Not tried: `go mod tidy` keeps the requirements of all tags |
| `cmd/roamkv` as its own module | Not tried: `go install ./cmd/roamkv` is documented, and would stop working |
| Keep go-redis, and port the benchmark | Not tried: it still raises go-redis, and changes the client behind every figure for Valkey |
| Keep rueidis, and port the importer | Chosen. Its tests needed only new fixtures. rueidis cannot list the primaries, so the importer decodes `CLUSTER SLOTS` |

The etcd target became `cmd/etcdbench`. The fault suite keeps go-redis, in the module `test`, because another client would change its load. The cost is that
`go test ./...` in the root no longer runs it. An application that uses rueidis can still have that version raised.

`TestModuleRequiresNoGRPCOrGoRedis` checks the whole module graph.
