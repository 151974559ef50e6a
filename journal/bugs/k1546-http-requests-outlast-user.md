# K1546: a removed user's open HTTP requests still read later writes, and still write

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** Five seconds after the removal, a long poll of the feed returned a new value, and a `PUT` with a late body was applied.
- **Cause.** The HTTP port checked a login once, at the start of a request. Only Redis connections followed its validity.
- **Fix.** Every authorized request ends with its login: the node closes its socket and cancels its context. It checks the login again after it has read a body.
- **Cost.** A request in progress gets no reply when its user loses any right or its password. Bulk commands repeat it.
- **Tests.** `TestRemovalOfUserEndsItsRequestsInProgress`.
