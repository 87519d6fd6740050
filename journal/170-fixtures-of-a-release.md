# Fixtures of a release

**Problem.** Commit 27862d2 had landed with postcard structs on every disk, and several of them were about to change.
A test that writes and reads with the same code passes whatever happens to the format.

| option | why not |
| --- | --- |
| Golden bytes for each struct | Shows that a value decodes, not that a held payment is still delivered. It misses keys, tables and fjall's own files, and needs the old code to export private types. |
| Build the old commit in CI, and let it write | Doubles the build, and a shallow clone lacks the commit. |
| **An archive of a whole stopped network, made through the old program's commands** | Chosen. 116 kB: fjall's preallocated journals make it 259 MB, but they are holes, which `tar --sparse` keeps. |

**Ports** were the difficulty. They are in the signed directory, of which every wallet file has a copy. A network
namespace would keep them, but needs rights that a developer may lack. So the test replaces each address by one of the
same length in the configs and in the wallet's row, and mends that row's checksum by the old rule. It does not go through
today's code, which would migrate the file before the test had begun. The old directory's signature is checked before it
is signed again.

**An old state to publish** cannot be got from the old program, which never gives one out. The archive keeps a copy of
the victim's wallet from before a payment. Today's thief builds the commitment from it, and only the record that the old
towers stored can punish it.

**Does it notice?** Within half an hour it had covered two migrations: encrypted wallets, and the account's version 2.
With the towers' disks taken out of the archive, the test fails with "the breach went unpunished".

**Not covered.** The commands cannot stop in mid-claim, so there is no claim record and no half-done update.
