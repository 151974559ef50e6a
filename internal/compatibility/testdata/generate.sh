#!/bin/sh
# Writes the fixture of the present disk format, format-N.tar.gz.
set -eu
cd "$(dirname "$0")/.."
temporary=$(mktemp -d)
trap 'rm -rf "$temporary"' EXIT

# The fixture's request id must outlive the retry window, so build with one of 100 years.
config=$(cd ../ownership && pwd)/config.go
sed -E 's/(RetryWindow: +).*,/\1100 * 365 * 24 * time.Hour,/' "$config" >"$temporary/config.go"
printf '{"Replace": {"%s": "%s"}}' "$config" "$temporary/config.go" >"$temporary/overlay.json"
go test -overlay "$temporary/overlay.json" -tags fixture -run TestGenerateFixture -count 1 .
