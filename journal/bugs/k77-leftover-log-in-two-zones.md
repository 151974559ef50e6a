# K77: a leftover member's log kept two holders in one zone

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after a roll of 25 nodes with `memory` durability, a crash of all nodes blocked every key until one particular node was back.
- **Cause:** while a zone is away, logs get two holders in one zone. Its return repaired only the logs of members that formed a group of three.
- **Fix:** the planner replaces a holder that shares its zone whenever it would now choose one in a further zone. Zones of very different sizes still share, so that a small zone does not hold every log.
- **Cost:** one more change of log for each such member.
- **Test:** `TestLeftoverLogsReturnToThreeZones`.
