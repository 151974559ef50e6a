# Where the time goes in the dense fleet's crash

**Question.** On one machine, six dense nodes are limited by its cores. With 48 machines, each survivor takes a ninth as many devices. Does the fleet then meet its target, and if not, do the machines compute, wait, or follow a slow few?
