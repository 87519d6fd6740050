// The wallet for Swift's concurrency. It has never been compiled. See docs/guides/apps.md.

import Dispatch

/// No call blocks its caller's thread. A cancelled call has stopped by the time that it throws.
public final class AsyncWallet: Sendable {
    private let wallet: Wallet

    public init(_ wallet: Wallet) {
        self.wallet = wallet
    }

    /// `opener` opens, creates or restores the wallet.
    public static func of(_ opener: @escaping @Sendable () throws -> Wallet) async throws -> AsyncWallet {
        try await offThread { _ in AsyncWallet(try opener()) }
    }

    /// For the calls that need no coverage. Once `work` has begun, it runs to its end.
    public func call<T: Sendable>(_ work: @escaping @Sendable (Wallet) throws -> T) async throws -> T {
        try await offThread { _ in try work(self.wallet) }
    }

    public func sync(budgetMs: UInt32, stay: Bool = false) async throws -> SyncOutcome {
        try await offThread { try self.wallet.sync(budgetMs: budgetMs, cancellation: $0, stay: stay) }
    }

    public func findDeposits(budgetMs: UInt32, faucet: UInt64? = nil) async throws {
        try await offThread { try self.wallet.findDeposits(budgetMs: budgetMs, faucet: faucet, cancellation: $0) }
    }

    public func events(waitMs: UInt32 = .max) async throws -> [Event] {
        try await offThread { try self.wallet.events(waitMs: waitMs, cancellation: $0) }
    }
}

/// The work blocks, so it runs on a queue, and not on the few threads that tasks share.
private func offThread<T: Sendable>(_ work: @escaping @Sendable (Cancellation) throws -> T) async throws -> T {
    try Task.checkCancellation()
    let cancellation = Cancellation()
    let outcome: Result<T, Swift.Error> = await withTaskCancellationHandler {
        await withCheckedContinuation { continuation in
            DispatchQueue.global().async {
                continuation.resume(returning: Result { try work(cancellation) })
            }
        }
    } onCancel: {
        cancellation.cancel()
    }
    try Task.checkCancellation()
    return try outcome.get()
}
