// Alice pays Bob, on the cluster that `tallyfern up` runs. Its argument is the directory file.

import tallyfern.Cancellation
import tallyfern.EventKind
import tallyfern.Keystore
import tallyfern.Network
import tallyfern.Wallet
import tallyfern.WalletException
import tallyfern.folderKeystore
import tallyfern.qrPng
import tallyfern.quoted
import tallyfern.readRequest
import java.io.File
import java.security.SecureRandom
import java.util.UUID
import kotlin.concurrent.thread
import kotlin.io.path.createTempDirectory

fun openOrCreate(
    file: File,
    key: ByteArray,
    keystore: Keystore,
    network: Network,
): Wallet =
    try {
        Wallet.open(file.path, key, keystore)
    } catch (_: WalletException.Missing) {
        Wallet.create(file.path, key, keystore, network)
    }

/** A shop's till: it shows a QR code, and stays online until that is paid. Tells whether it was. */
fun sell(
    shop: Wallet,
    price: ULong,
    show: (uri: String, png: ByteArray) -> Unit,
): Boolean {
    // Other buyers' payments can arrive at any time, so each sale has a memo of its own.
    val request = shop.request(price, "lunch ${UUID.randomUUID()}")
    val screenClosed = Cancellation()
    val online = thread { shop.sync(120_000u, screenClosed, stay = true) }
    show(request.uri, qrPng(request.uri))
    var isPaid = false
    do {
        val wasOnline = online.isAlive
        val events = shop.events(waitMs = 200u)
        for (event in events) {
            val kind = event.kind
            if (kind is EventKind.Received) {
                println("Bob received ${kind.amount} for ${quoted(kind.memo)}")
                isPaid = isPaid || (kind.amount >= price && kind.memo == request.memo)
            }
            shop.acknowledge(event.number)
        }
        if (isPaid) screenClosed.cancel()
    } while (wasOnline || events.isNotEmpty())
    return isPaid
}

/** The app stores `orderId` before this call, and after a crash makes the same call again. */
fun buy(
    wallet: Wallet,
    orderId: ULong,
    scanned: String,
) {
    val request = readRequest(scanned)
    println("Alice pays ${request.amount} and a fee of ${wallet.fee(request.amount ?: 0u)}")
    wallet.pay(orderId, request.uri)
    wallet.sync(20_000u)
}

fun main(arguments: Array<String>) {
    val directory = File(arguments[0]).readText()
    val network = Network(directory, directory.substringAfter("authority = \"").take(64))
    val folder = createTempDirectory().toFile()
    val key = ByteArray(32).also(SecureRandom()::nextBytes)
    val keystore = folderKeystore(folder.resolve("marks").path) // On Android, in noBackupFilesDir.
    openOrCreate(folder.resolve("bob"), key, keystore, network).use { bob ->
        openOrCreate(folder.resolve("alice"), key, keystore, network).use { alice ->
            alice.findDeposits(60_000u, faucet = 50_000u)
            alice.sync(60_000u)
            bob.sync(60_000u)
            check(sell(bob, 2500u) { uri, _ -> buy(alice, 1u, uri) })
            while (alice.balance().sending > 0u) alice.sync(20_000u)
            println("Alice's payment is ${alice.payment(1u)?.status}")
        }
    }
    folder.deleteRecursively()
}
