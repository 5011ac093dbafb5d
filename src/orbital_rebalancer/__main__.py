import sys

from orbital_rebalancer.cli.entry_point import start_command
from orbital_rebalancer.scenario.imports import is_implicit_directory

# With python -m, the working directory would precede a scenario's import_directories.
sys.path[:] = [path for path in sys.path if not is_implicit_directory(path)]
start_command()
