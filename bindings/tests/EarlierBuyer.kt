import tallyfern.Network
import tallyfern.Wallet
import tallyfern.folderKeystore
import java.io.File
import java.util.concurrent.CompletableFuture
import kotlin.concurrent.thread
import kotlin.io.path.createTempDirectory

/** The guide's till has an earlier buyer's payment waiting as a sale begins. */
object EarlierBuyer {
    @JvmStatic
    fun main(arguments: Array<String>) {
        val directory = File(arguments[0]).readText()
        val network = Network(directory, directory.substringAfter("authority = \"").take(64))
        val folder = createTempDirectory().toFile()
        val keystore = folderKeystore(folder.resolve("marks").path)
        val (buyer, shop) =
            listOf("buyer", "shop").map { Wallet.create(folder.resolve(it).path, ByteArray(32) { 1 }, keystore, network) }
        buyer.findDeposits(60_000u, faucet = 50_000u)
        buyer.sync(60_000u)
        shop.sync(60_000u)
        buy(buyer, 1u, shop.request(2500u, "lunch").uri)
        while (shop.balance().spendable == 0uL) shop.sync(60_000u)

        var isPaid = false
        val shown = CompletableFuture<String>()
        val sale = thread { isPaid = sell(shop, 2500u) { uri, _ -> shown.complete(uri) } }
        while (shop.events().isNotEmpty()) Thread.sleep(10)
        sale.join(1000)
        println(if (sale.isAlive) "The sale goes on" else "The sale has ended")
        buy(buyer, 2u, shown.get())
        sale.join()
        println("Paid: $isPaid")
        folder.deleteRecursively()
    }
}
