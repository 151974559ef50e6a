# The dense fleet for the sixth release

**Questions.** Where does the time of `dense-fleet-crash` go now that overloads have longer timeouts, on which machines do the other devices wait, and what does a node's CPU go to among 48 members with owner logs?
One machine cannot answer these: it runs six dense nodes without logs, on cores of one speed. The same run is repeated after the changes, with the loss of a zone and a power cut at half size.
