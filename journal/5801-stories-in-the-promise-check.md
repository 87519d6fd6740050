# Stories in the promise check

Independent tests showed some 90 bugs in a release in which the promise check had found nothing new. Its users act at random, and seldom take the four or five steps in a row that those bugs need.

The parts `restores`, `sales`, `hung-servers` and `treasury` now play such steps. A story records facts, and its rules judge them. Each rule carries a lie, so none can be added without a self-test.
They run beside `day`, which takes longer than they do.

On 0.7.0 they show 29 broken cases. On 9f5a34f4, `restores` shows t2-record-2 to 6, 8 and 9.

No story has a slow link, a damaged tower, a poor mesh or a deployment over ssh.
A payee that is lost in mid-claim (t2-record-1) was tried by kills at each sync and by hung towers. Neither reached the case, so no story has it.
