# K304. A right clock was ignored at a full restart once cluster time was a minute ahead of it

State: fixed

**Found by** a model that tried to break the fix of K3: two clocks 2 h ahead deleted 300 of 300 keys.

**Cause.** T6 ignored a clock that was over a minute behind the committed time, but a wrong majority produces that lag itself, by the slew.

**Fix.** The limit is gone. A clock is ignored only if it is further behind the committed time than the median is ahead. Beyond that, the readings are those of one clock that was reset during a real outage, which must end without an operator. That remainder belongs to K256.

**Cost.** A clock that is behind the committed time by less than the outage makes deadlines late by the whole outage, until the slew or `step-time` corrects that.

**Test.** `TestRightClockBehindClusterTimePreventsStepAtFullRestart`.
