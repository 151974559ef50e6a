# K890: examples/mqtt refused valid CONNECT packets, with codes of MQTT 5

State: fixed

**Found** by a model, which sent the brokers further inputs of the kind of [K882](k882-mqtt-accepts-what-it-lacks.md).

| Input | Result | Now |
|---|---|---|
| A will with an empty payload, or with QoS 2 | Return code 0x82 or 0x9b | Accepted, and published with QoS 1 |
| An empty password | 0x82 | Accepted |
| An empty client id without a clean session | 0x80 | 2, identifier rejected |
| An unknown protocol level | 0x82 | 1, unacceptable protocol version |
| Any other invalid CONNECT | 0x82 | The connection is closed |

**Cause.** mochi-mqtt validates a CONNECT more strictly than MQTT 3.1.1 does, and translates only some of its codes to that version, which defines 0 to 5.

**Fix.** The hook takes the will out of the packet before that validation, and translates the two codes that remain.

**Tests.** `TestConnectGetsReturnCodeOfMQTT3`, `TestEmptyWillWithQoS2IsPublished`.
