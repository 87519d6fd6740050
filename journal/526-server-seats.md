# One key, or one overheard hello, kept all other servers out

Bug: transport 4

Servers' 1,024 seats had no limit for a key, a hello can be replayed, and any byte kept a connection alive.

**Fix.** A key has 16 seats. Past them, its oldest connection that has sent no authentic record makes room. Such a connection also ends
10 s after its idle timeout, and a dialler sends a record at once. Letting only whole records show life was dropped: a large one on a narrow
link would end an honest connection. A lab's fleet has one key for all its processes, and so no such limit.

**Tests.** `seats::` in the links' tests.

**Left.** Whoever replays a server's hello 16 times in each of its round trips keeps that server out. So do 64 keys in the directory, for all.
