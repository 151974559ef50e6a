# K82: devices that wait for a blocked partition block other acquires

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with two voters down and 3,500 of their devices waiting at one node, all other acquires there fail as overloaded, at 0.2 cores.
- **Cause:** loads of the blocked partition never complete, so `expireSlots` backs off to 2 s, and the backlog of `Loads` closes the `Acquires` window.
- **Tried:** no fix has been built. The map already shows the partition as blocked, so its work could stay out of the windows.
- **Test:** `TestWaitingDevicesBlockNoOtherAcquire`, an expected failure.
