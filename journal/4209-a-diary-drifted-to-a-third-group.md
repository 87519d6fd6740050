# A diary drifted to a third group

An independent test of the core found it. Two short outages moved a diary to the third group of its order. A restore did not wait for that group, and paid an old id again.
The cause, the fix and the test are those of [added groups](4202-an-id-paid-twice-after-groups-were-added.md).
