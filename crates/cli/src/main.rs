//! The `tallyfern` command.

mod arguments;
mod demo;
mod groups;
mod lab;
mod local;
mod log_queue;
mod node;
mod operator;
mod process;
mod relays;
mod remote;
mod roster;
mod scenario;
mod terminal;
mod up;
mod wallet;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Servers free on one thread much of what another has allocated, which glibc does slowly (journal 9001).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Payments between phones that are rarely online at the same time.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a payment, a refund and a punished cheat, on a throwaway cluster.
    Demo {
        // Off, so that the demo ends by itself and leaves nothing running. It gives time to look
        // around: use it to try the dashboard. The gain was not measured; journal 043 covers the
        // demo.
        /// Keep the cluster and its dashboard running after the story, until Ctrl-C.
        #[arg(long)]
        stay: bool,
    },
    /// Run a cluster on this machine until Ctrl-C. It keeps its data for the next time.
    Up(up::Options),
    /// Be a phone: make a wallet, pay and get paid.
    Wallet(wallet::Options),
    /// Add, drain and retire a cluster's relays while it runs.
    Relays(relays::Options),
    /// Add and retire a cluster's groups of towers while it runs.
    Groups(groups::Options),
    /// Put a network on your own machines, and start, restart and change it.
    Deploy(operator::deploy::Options),
    /// Show or change the network's rules for its customers.
    Policy(operator::policy::Options),
    /// Keep the register of phone numbers, till numbers and passes, and answer from it.
    Registrar(operator::registrar::Options),
    /// Show how a running network is: leaders, slack, held payments, funds, towers and breaches.
    Status(operator::status::Options),
    /// Show what the relays have earned, spent and lost, and check that against what they hold.
    Books(operator::books::Options),
    /// Say where a payment is, from the reference that a wallet shows.
    Payment(operator::payment::Options),
    /// Say where a customer's money is, from the code that she reads out.
    Support(operator::support::Options),
    /// Serve a live web page of a running cluster, to this machine only.
    Dashboard(operator::dashboard::Options),
    /// Run the simulated chain.
    Chain(node::Options),
    /// Run one replica of a relay.
    Relay(node::Options),
    /// Run one watchtower.
    Tower(node::Options),
    /// Write a churn script to standard output.
    #[command(after_help = "Example:\n  tallyfern generate --phones 1000 --rate 40 > day.jsonl")]
    Generate(tallyfern_lab::generate::Options),
    /// Play a churn script on a fresh cluster, and audit the result.
    #[command(after_help = lab::EXIT_CODES)]
    Run {
        /// A churn script, as `generate` writes them.
        script: PathBuf,
        /// The folder for the history, the report and the nodes' files.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Play a named scenario, audit it, and compare its figures with their targets.
    #[command(after_help = scenario::EXIT_CODES)]
    Scenario(scenario::Options),
    /// Play a churn script on several machines.
    #[command(subcommand)]
    Remote(remote::Command),
    /// Check a run's history against the promises.
    #[command(after_help = lab::EXIT_CODES)]
    Audit {
        /// The folder that `run` wrote.
        dir: PathBuf,
    },
}

impl Command {
    /// Where 1 is a verdict, such as a broken promise, it means nothing else.
    fn error_code(&self) -> ExitCode {
        match self {
            Self::Generate(_)
            | Self::Status(_)
            | Self::Payment(_)
            | Self::Support(_)
            | Self::Books(_)
            | Self::Run { .. }
            | Self::Scenario(_)
            | Self::Remote(_)
            | Self::Audit { .. } => ExitCode::from(2),
            _ => ExitCode::FAILURE,
        }
    }

    fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo { stay } => demo::run(stay),
            Self::Up(options) => up::run(&options),
            Self::Wallet(options) => wallet::run(&options),
            Self::Relays(options) => relays::run(&options),
            Self::Groups(options) => groups::run(&options),
            Self::Deploy(options) => operator::deploy::run(&options),
            Self::Policy(options) => operator::policy::run(&options),
            Self::Registrar(options) => operator::registrar::run(&options),
            Self::Status(options) => operator::status::run(&options),
            Self::Books(options) => operator::books::run(&options),
            Self::Payment(options) => operator::payment::run(&options),
            Self::Support(options) => operator::support::run(&options),
            Self::Dashboard(options) => operator::dashboard::run(options),
            Self::Chain(options) => node::chain(&options),
            Self::Relay(options) => node::relay(&options),
            Self::Tower(options) => node::tower(&options),
            Self::Generate(options) => lab::generate(&options),
            Self::Run { script, out } => lab::run(&script, &out),
            Self::Scenario(options) => scenario::run(&options),
            Self::Remote(command) => command.run(),
            Self::Audit { dir } => lab::audit(&dir),
        }
    }
}

/// A half-dead node must not keep serving. The build unwinds, for the sake of apps.
fn abort_at_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        process::end_soon(std::process::abort);
        report(panic);
        process::drain_log();
        std::process::abort();
    }));
}

fn main() -> ExitCode {
    abort_at_panics();
    let command = Cli::parse().command;
    let error_code = command.error_code();
    command.run().unwrap_or_else(|error| {
        // A cause can hold what a server said.
        let lines: Vec<_> = format!("{error:#}").lines().map(terminal::harmless).collect();
        terminal::warn(format_args!("error: {}", lines.join("\n")));
        error_code
    })
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::os::unix::process::ExitStatusExt;
    use std::process::Stdio;
    use std::time::Duration;

    use rustix::process::Signal;

    const IS_CHILD: &str = "TALLYFERN_TEST_PANICS";

    /// It runs itself again, as the hook is the whole process's.
    #[test]
    fn a_panic_in_one_thread_ends_the_process() {
        if std::env::var_os(IS_CHILD).is_some() {
            super::abort_at_panics();
            return drop(std::thread::spawn(|| panic!("one thread fails")).join());
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        let output = child.arg("a_panic_in_one_thread").env(IS_CHILD, "1").output().unwrap();
        assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()), "{output:?}");
    }

    #[test]
    fn a_panic_keeps_the_lines_before_it_for_a_slow_reader() {
        if std::env::var_os(IS_CHILD).is_some() {
            super::abort_at_panics();
            super::process::start_node_logging(super::process::LogFormat::Text).unwrap();
            // More than a pipe holds, and less than the queue does.
            (0..900).for_each(|number| tracing::error!("{number:999}"));
            tracing::error!("the last line");
            panic!("the node fails");
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.arg("a_panic_keeps_the_lines").env(IS_CHILD, "1").env("RUST_BACKTRACE", "0");
        let mut child = child.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut has_last_line = false;
        for line in BufReader::new(child.stderr.take().unwrap()).lines() {
            has_last_line |= line.unwrap().contains("the last line");
            // The fault itself: it reads all within a process's last words, but not at once.
            std::thread::sleep(Duration::from_millis(4));
        }
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::ABORT.as_raw()));
        assert!(has_last_line, "the last lines are lost");
    }
}
