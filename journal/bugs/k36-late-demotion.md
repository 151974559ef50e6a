# K36: demotions came later than stated

State: fixed

- **Found by:** the simulator, which a model ran.
- **Symptom:** seed 295 of `TestRandomPairsOfLastingFaults` at c9479ee took 5.7 s, against the stated 5 s. In a script that restarts another node again and again, 21 of 54 runs took over 5 s, and 18 had no demotion after 10 s.
  A round trip of 620 ms was measured as 88 to 567 ms.
- **Causes:**
  1. Each change of members gave the slow node other observers, which need nine pings before they report.
  2. A new observer began its padded pings only after those nine, so it first reported a narrow link as fast.
  3. Each restart of a coordinator forces an election, and the leader forgot for how long a signal had lasted, even if it won again.
  4. An outstanding ping counted with its age, and all nine are young if they span one round trip.
- **Fix:** a peer stays observed for 3 s after a change, and padding begins with the second ping. The demotions' history belongs to the lease table, which outlasts a re-election.
  An outstanding ping counts at least as long as the latest reply took. The slowest of those 54 runs now takes about 3.3 s.
- **Not a bug:** an overload does not suspend demotions. It raises their threshold to 32 times the usual delay (D4), and a member sheds its homes from eight times (B10). No time is stated for an overload.
  The experiment on that threshold had been weakened to twice its value, and now uses 1.3 to 1.5 times.
- **Limit:** a different leader starts the 0.8 s of D3 again.
- **Cost:** a node pings up to nine peers instead of three, for 3 s after a change of members.
- **Tests:** `TestDemotionIsPromptWhileMembersChange`, `TestRoundTripNearWindowIsMeasured`, and the experiment "extremely slow node in an overload".
