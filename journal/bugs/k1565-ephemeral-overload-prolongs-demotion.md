# K1565: throttled ephemeral nodes keep a recovered stable node demoted

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Seven ephemeral nodes beside six stable ones run for an eighth of the time. A stable node that was briefly slow is still demoted after 60 s instead of 5, and the status calls the cluster overloaded, although writes take 2 ms.
- **Cause.** `Detector.CompareReports` records an overload if half of all members are late, and an overload prolongs every demotion (D3).
- **Proposed fix,** untried. Let only the stable members' overload govern stable members.
- **Test.** `TestSlowEphemeralMembersDoNotProlongDemotionOfStableOne` is the expected failure.
