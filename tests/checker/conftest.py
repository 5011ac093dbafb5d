from support.recorded_runs import (  # noqa: F401
    faulty_directory,
    faulty_run,
    recorded_directory,
    run,
)
