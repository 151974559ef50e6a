#!/bin/sh
# Usage: generate.sh COMMIT
# Writes format-N.tar.gz with the code of COMMIT, whose newest wire format is N.
# The tests in the parent directory must compile with that code, so run it before changing the API.
set -eu
commit=${1:?usage: generate.sh COMMIT}
cd "$(dirname "$0")"
testdata=$(pwd)
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git -C ../../../.. archive "$commit" | tar -x -C "$checkout"
cd "$checkout/internal"
package=./testing/compatibility
rm "$package"/*_test.go
cp "$testdata/../fixture_test.go" "$testdata/../sessions_test.go" "$testdata/../unfinished_test.go" "$package"

# Request ids, events and the generation of a tombstone must outlive the fixture, so all last 100 years.
sed -E -i.original 's/((RetryWindow|EventRetention|GenerationRetention): +).*,/\1100 * 365 * 24 * time.Hour,/' protocol/owner/config.go
format=$(sed -nE 's/^	Version = ([0-9]+)$/\1/p' model/wire/version.go)
go test "$package" -count 1 -run TestWriteFixture -write-fixture "$testdata/format-$format.tar.gz"
