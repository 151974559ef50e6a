# K1230: requests for absences kept the oldest member saturated

State: fixed

- **Found by** a run of 60 nodes on three cores, before the release of that message.
- **Cause.** A new member asked the oldest one for its absences (H15) after every grant, until a reply was current. A reply visits every partition. Once the replies were late they were discarded, so the requests never ended.
- **Effect.** That node finished no handshake, and rebuilds that needed its report took 15 s.
- **Fix.** The members ask along a tree, and with a back-off. `TestAbsencesSpreadAlongTree`, `TestUnansweredAbsenceRequestsBecomeRare`.
