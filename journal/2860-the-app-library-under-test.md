# The app library under an independent test

Small Python programs used the library of [2700](2700-a-library-that-an-app-can-ship.md) on a running cluster.

## The logger has its own thread

The logger ran inside the wallet's calls, and the docs asked it to be quick and to call no wallet. Two of these five faults needed no breach of that.

| the program | what happened |
| --- | --- |
| Ctrl-C during a sync, with a logger that does nothing | Python raised the interrupt inside the callback, where it was lost. The program went on. |
| It ends while a daemon thread syncs and logs | The process aborted. |
| The logger calls `update()` during `pay` | Deadlock. |
| The same during a sync | A panic. The count of waiting calls then stayed above zero, and an idle sync of 3 s took 2.6 s of CPU. |
| The logger takes 1 s a line | A sync with a budget of 1 s took 6 s, and reached no relay. |

Refusing calls from within the logger would have cured two of them. Passing the lines on as each call ends would have cured the same two, and
delayed a long sync's log. Neither was built. A thread with a bounded queue keeps the logger out of every call, and Python runs signal handlers only on its main thread.
The generated Python removes the logger at exit, and a forked child starts a thread of its own. The cost is that a killed process can lose its last lines.

## Smaller changes

- A child that was forked during a sync hung in `pay`, on a lock whose thread it did not have. It now gets `Storage`.
  Calls that only read have another lock, which is held briefly and is not guarded so.
- After the clock was set back, the newest history line lay in the future, so `next_sync` would have kept its shortest pause. It now counts the distance either way.
- `update()` reads the file, so it no longer waits for `find_deposits`. `GET /v1/info` shows it too.
- A new network starts with every feature on that needs no setting, as all its nodes are one program. So does an older cluster that `up` restarts.
- The Android check stood in the middle of CI's series of checks. It now runs beside them, at low priority.

## What held

- Of 200 concurrent async calls for 20 ids, some cancelled, each id was paid once. Ctrl-C under `asyncio.run` ended a sync, and the wallet synced again.
- Directories that were forged, cut short or another network's were refused. An older one did not replace a later one.
- With a clock that was wrong by 400 days or by decades, either way, the time left to collect was right. Once the clock is corrected, deadlines are wrong
  until the next sync, which `next_sync` then asks for at once.
