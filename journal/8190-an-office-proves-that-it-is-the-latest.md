# An office proves that it is the latest

Back an office up, remove a token, and follow the manual after a lost machine: the removed token paid 9,000 (L2).
And a backup tool that added a table raised the schema cookie, so the true log was refused, with advice to delete it (F3).

**Rule.** Each change of tokens or webhooks writes a mark to the keystore: a digest of a random salt, of those in force, and of the wallet's generation.
An office that does not match, or that its stamp shows to be a copy, has every token off and every webhook paused.
The office is written first and names the former mark, so a crash between the two writes turns nothing off.

**Options,** by reasoning and not by trial. A cookie in the stamp is put back along with the office by whoever copies the folder. The generation alone misses an office that is put back beside the same wallet.
A counter alone would pass a file that mixes the pages of two offices.

**The log.** The file's identity is now the upper three bytes of `user_version`. Copies inherit that, so a file that has never had a log, or whose cookie has fallen, is still a copy.
A log with no stamp is refused beside any file but 0.7.0's own. Journal 7400 feared for a moved office, and the refusal names the one command that mends that.

**Upgrade.** An office with no proof is adopted if its stamp fits, and if the wallet was never restored or the office has followed this file's events.

**Left.** A plain copy of 0.7.0's file beside its log, or any plain copy that is put back before this release has first marked the office, shows nothing.
Nor does an image of the whole machine whose wallet has not changed since.

**Backups (M1).** `backup-office` checks the pages, writes a draft and renames it. It replaces only an empty file or a backup under the same words.

Tests: `business::backups`, `office::stamp`.
