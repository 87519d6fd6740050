# An aged channel had a young diary

In seed 1810001314 of `--cheat relay`, a phone closed a channel of an older kind and was lost. Its restore never swept the vault of 1,000,000.

**Cause.** The simulator. It makes an older channel by rewriting a new one on both disks, but the towers' page still had the new terms. No wallet writes such a page.

**Fix.** The simulator also rewrites each page as it is read. With the product unchanged, the same close and the same restore happen at the same times, and the vault is swept.
So no money is lost. The seed is no test, as any change to the product moves it.
