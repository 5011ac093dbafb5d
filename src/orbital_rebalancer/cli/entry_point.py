"""Starts the command with SIGINT blocked until it can report an interrupt."""

import signal


def start_command() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
    from orbital_rebalancer.cli.main import main

    main()
