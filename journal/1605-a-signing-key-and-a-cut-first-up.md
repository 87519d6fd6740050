# A signing key's folders, and a first `up` that is killed

Two leads of a tester of the fixes, on [1440](1440-a-new-networks-files.md).

**The key.** `deploy init` synced only the key's own folder. A power cut could take the key with a folder that had just been made for it. It now syncs those above too, for a few more fsyncs.
`tools/powercut/new-network.sh` keeps the key on the watched disk, and failed before.

**Open.** A first `up` that is killed in the 10 ms or so before `cluster.toml` exists is refused afterwards, until its folder is removed. Nothing has run by then.
Writing over what it left was rejected: the folder looks like one with somebody's configs, which hold keys. `a_first_up_that_is_cut_short` is expected to fail.
