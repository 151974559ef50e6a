# K282, K290: a node that had just started rejected exact repeats

State: fixed

**Found** by two models, as testers. It was a regression of the fix of K47. A repeat with a read got `request id reused` at a node that had not joined yet,
and an acquire whose read failed committed there (K52).

**Cause.** The Redis front end removed labels and views if its map was older than format 5. A node without a map counted as format 3, but ran the request in format 5.

**Fix** (O16). The ownership layer removes them when it forwards or runs the request, with the map that it then has.
The format can also rise during a forward. A first run without labels then matches its labeled repeat, and a repeat without labels gets a retryable error in place of the rejection.

**Cost.** One retry for a rejected repeat that is in flight when the format rises.

**Tests.** `TestRequestAtJoiningNodeKeepsLabels`, `TestRaceFormatRisesDuringForwardOfFirstRun`, `TestRaceFormatRisesDuringForwardOfRepeat`, `TestFormat4RunsRequestWithIDWithoutViews`.
