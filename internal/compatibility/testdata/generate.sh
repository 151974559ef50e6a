#!/bin/sh
# Usage: generate.sh COMMIT
# Writes format-N.tar.gz with the code of COMMIT, whose data directories have format N.
set -eu
commit=${1:?usage: generate.sh COMMIT}
cd "$(dirname "$0")"
testdata=$(pwd)
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git -C ../../.. archive "$commit" | tar -x -C "$checkout"
cd "$checkout/internal"
rm compatibility/*_test.go
cp "$testdata/../fixture_test.go" compatibility/

# Request ids and the generation of a tombstone must outlive the fixture, so both last 100 years.
sed -E -i.original 's/((RetryWindow|GenerationRetention): +).*,/\1100 * 365 * 24 * time.Hour,/' ownership/config.go
format=$(sed -nE 's/^(const |	)FormatVersion = ([0-9]+)$/\2/p' storage/identity.go)
go test ./compatibility -count 1 -run TestWriteFixture -write-fixture "$testdata/format-$format.tar.gz"
