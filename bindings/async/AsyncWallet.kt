// The wallet for coroutines. It needs kotlinx-coroutines-core. See docs/guides/apps.md.

package tallyfern

import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.async
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.withContext

/** No call blocks its caller's thread. A cancelled call has stopped by the time that it throws. */
class AsyncWallet(
    private val wallet: Wallet,
) {
    /** For the calls that need no coverage. Once [work] has begun, it runs to its end. */
    suspend fun <T> call(work: Wallet.() -> T): T = offThread { wallet.work() }

    suspend fun sync(
        budgetMs: UInt,
        stay: Boolean = false,
    ): SyncOutcome = offThread { wallet.sync(budgetMs, it, stay) }

    suspend fun findDeposits(
        budgetMs: UInt,
        faucet: ULong? = null,
    ): Unit = offThread { wallet.findDeposits(budgetMs, faucet, it) }

    suspend fun events(waitMs: UInt = UInt.MAX_VALUE): List<Event> = offThread { wallet.events(waitMs, it) }

    /** Frees the wallet's file, once the calls that are under way have ended. */
    suspend fun close(): Unit = withContext(NonCancellable + Dispatchers.IO) { wallet.close() }

    companion object {
        /** [opener] opens, creates or restores the wallet. A cancelled call leaves it closed. */
        suspend fun of(opener: () -> Wallet): AsyncWallet {
            var opened: AsyncWallet? = null
            try {
                // The first use loads the library, so not even a Cancellation is made on this thread.
                return withContext(Dispatchers.IO) { offThread { AsyncWallet(opener()).also { opened = it } } }
            } catch (cancelled: CancellationException) {
                opened?.close()
                throw cancelled
            }
        }
    }
}

private suspend fun <T> offThread(work: (Cancellation) -> T): T =
    Cancellation().use { cancellation ->
        // The scope waits for the work. A failure is a value, or it would fail a cancelled caller's parent.
        coroutineScope {
            val working = async(Dispatchers.IO) { runCatching { work(cancellation) } }
            try {
                working.await()
            } finally {
                cancellation.cancel()
            }
        }.getOrThrow()
    }
