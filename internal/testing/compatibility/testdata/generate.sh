#!/bin/sh
# Usage: generate.sh COMMIT
# Writes format-N.tar.gz with the code of COMMIT, whose newest wire format is N.
set -eu
commit=${1:?usage: generate.sh COMMIT}
cd "$(dirname "$0")"
testdata=$(pwd)
checkout=$(mktemp -d)
trap 'rm -rf "$checkout"' EXIT
git -C ../../../.. archive "$commit" | tar -x -C "$checkout"
cd "$checkout/internal"
package=$(find . -type d -name compatibility)
rm "$package"/*_test.go
cp "$testdata/../fixture_test.go" "$package"
if [ "$package" = ./compatibility ]; then
	# The commits of format 2 have their packages directly in internal/.
	sed -E -i.original 's#/internal/[a-z]+/#/internal/#' "$package/fixture_test.go"
	echo 'func writeSessions(*testing.T, *roamkv.Node) {}' >>"$package/fixture_test.go"
else
	cp "$testdata/../sessions_test.go" "$package"
fi

# Request ids, events and the generation of a tombstone must outlive the fixture, so all last 100 years.
sed -E -i.original 's/((RetryWindow|EventRetention|GenerationRetention): +).*,/\1100 * 365 * 24 * time.Hour,/' "$(find . -path '*/ownership/config.go')"
format=2
if [ -f model/wire/version.go ]; then
	format=$(sed -nE 's/^	Version = ([0-9]+)$/\1/p' model/wire/version.go)
fi
go test "$package" -count 1 -run TestWriteFixture -write-fixture "$testdata/format-$format.tar.gz"
