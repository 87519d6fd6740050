// An app with one UI thread. Its arguments are the directory file of a network in KES, and a folder.

import kotlinx.coroutines.async
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import tallyfern.AsyncWallet
import tallyfern.EventKind
import tallyfern.Holdup
import tallyfern.LogLevel
import tallyfern.Network
import tallyfern.PaymentStatus
import tallyfern.Rejection
import tallyfern.SyncOutcome
import tallyfern.SyncReason
import tallyfern.Wallet
import tallyfern.WalletException
import tallyfern.WalletLogger
import tallyfern.folderKeystore
import tallyfern.setLogger
import java.io.File
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.Semaphore

private const val PATIENCE_MS = 90_000u

private object Log : WalletLogger {
    val threads: MutableSet<Thread> = ConcurrentHashMap.newKeySet()

    override fun log(
        level: LogLevel,
        line: String,
    ) {
        threads += Thread.currentThread()
        check(level != LogLevel.INFO) { "a logger's failure stops nothing" }
    }
}

/** Cancels [call] while it is held up in the function that it is given. */
private suspend fun cancelMidway(call: suspend (holdUp: () -> Unit) -> Unit) =
    coroutineScope {
        val gate = Semaphore(0)
        val calling = launch { call(gate::acquire) }
        while (!gate.hasQueuedThreads()) delay(1)
        calling.cancel()
        delay(50)
        check(!calling.isCompleted)
        gate.release()
    }

private suspend fun payThroughCancellations(
    alice: AsyncWallet,
    bob: AsyncWallet,
) = coroutineScope {
    val amounts = bob.call { amountFormat() }
    val uri = bob.call { request(amounts.parse("25.50")).uri }
    bob.call { acknowledge(events().last().number) }
    launch { bob.events() }.also { delay(50) }.cancelAndJoin()
    val firstEvents = async { bob.events() }

    cancelMidway { holdUp -> alice.call { holdUp().also { pay(1u, uri) } } }
    check(alice.call { payment(1u)?.status } == PaymentStatus.QUEUED)
    check(alice.call { nextSync().reason } == SyncReason.DUE)
    check((alice.sync(0u) as SyncOutcome.Unfinished).holdup == Holdup.RELAY)
    check(alice.sync(PATIENCE_MS) == SyncOutcome.Finished)
    check(alice.call { nextSync().reason } == SyncReason.WAITING)
    check(alice.call { deadlines(1u)!!.run { expiryMs - collectByMs } == timeOfBlock(1200u)!! - timeOfBlock(0u)!! })

    var onlineMs = 1L
    while (bob.call { balance().spendable } == 0uL) {
        launch { bob.sync(UInt.MAX_VALUE, stay = true) }.also { delay(onlineMs) }.cancelAndJoin()
        onlineMs *= 2
    }
    check(firstEvents.await().isNotEmpty())
    check(bob.events().count { it.kind is EventKind.Received } == 1)
    check(amounts.format(bob.call { balance().spendable }) == "25.50 KES")
}

private suspend fun getRefusals(
    alice: AsyncWallet,
    uri: String,
) {
    check(runCatching { alice.call { pay(1u, uri) } }.exceptionOrNull() is WalletException.IdTaken)
    alice.call { pay(2u, uri) }
    alice.call { closeChannel() }
    val unfinished = setOf(PaymentStatus.QUEUED, PaymentStatus.CANCELLING)
    while (alice.call { payment(2u)?.status } in unfinished) alice.sync(PATIENCE_MS)
    check(alice.call { payment(2u)?.rejection } == Rejection.CHANNEL_CLOSED)
}

fun main(arguments: Array<String>) =
    runBlocking {
        val (directory, folder) = File(arguments[0]).readText() to arguments[1]
        val network = Network(directory, directory.substringAfter("authority = \"").take(64))
        val (key, keystore) = ByteArray(32) { 1 } to folderKeystore("$folder/marks")
        setLogger(Log, LogLevel.TRACE)
        cancelMidway { holdUp -> AsyncWallet.of { Wallet.create("$folder/alice", key, keystore, network).also { holdUp() } } }
        val alice = AsyncWallet.of { Wallet.open("$folder/alice", key, keystore) }
        val bob = AsyncWallet.of { Wallet.create("$folder/bob", key, keystore, network) }
        alice.findDeposits(PATIENCE_MS, faucet = 50_000u)
        for (wallet in listOf(alice, bob)) check(wallet.sync(PATIENCE_MS) == SyncOutcome.Finished)

        payThroughCancellations(alice, bob)
        getRefusals(alice, bob.call { request(100u).uri })
        for (wallet in listOf(alice, bob)) wallet.close()
        check(Log.threads.isNotEmpty() && Thread.currentThread() !in Log.threads)
    }
