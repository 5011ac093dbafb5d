"""Text generated from the schema: the scenario of `init`, and docs/reference/scenario.md."""

import inspect
import itertools
import textwrap
from collections.abc import Iterator
from typing import Any

import tomli_w

from orbital_rebalancer.scenario.keys import Key, describe_type, get_keys, get_values
from orbital_rebalancer.scenario.schema import Scenario

_INTRODUCTION = """\
# Scenario keys

A scenario is a TOML file. Every key has a default, so a file needs only the keys that differ.
`orbital-rebalancer init` writes a file with all of them. The defaults describe 600 satellites.
A command without a file uses a smaller, built-in scenario.

An unknown key or a value out of range is an error. A relative path in the file is relative to the
file's directory. [Input formats](input-formats.md) describes the files that keys can name.

## Overrides and variants

`--set section.key=value` changes one key for one command. The value is read as TOML, or else as a
plain string. An empty value unsets an optional key. A path is relative to the working directory.

A *variant* is a named set of changes in the file. `--variant NAME` applies it, and `compare`
accepts its name in place of a policy.

```toml
[variants.fedavg]
planner.policy = "none"
training.sampler = "uniform"
```

If a key is set several times, the last of these wins: the file, each `--variant`, each `--set`,
and then `--policy` and `--seed`.

<!-- `make docs` generates this whole page from src/orbital_rebalancer/scenario. -->
"""

_VARIANT_EXAMPLE = """\
# Named overrides, for `--variant fedavg` or `compare --policies planned,fedavg`.
[variants.fedavg]
planner.policy = "none"
training.sampler = "uniform"
training.logit_adjustment = false
training.server_momentum = 0
"""


def format_value(value: Any) -> str:
    """Return value as one line of TOML."""
    if isinstance(value, tuple):
        return f"[{', '.join(map(format_value, value))}]"
    if isinstance(value, dict):  # tomli_w writes a top-level dict only as a [table].
        keys = (tomli_w.dumps({key: 0}).removesuffix(" = 0\n") for key in value)
        return f"{{{', '.join(map('{} = {}'.format, keys, map(format_value, value.values())))}}}"
    if isinstance(value, float) and value >= 1e6:
        mantissa, exponent = f"{value:.15e}".split("e")
        return f"{mantissa.rstrip('0').rstrip('.')}e{int(exponent)}"
    return tomli_w.dumps({"value": value}).removeprefix("value = ").strip()


def format_template(scenario: Scenario) -> str:
    """Return scenario as TOML with every key and its description."""
    values = get_values(scenario)
    lines = ["# Every key is optional. Relative paths resolve against this file's directory."]
    for section, summary, keys in _list_sections():
        lines += ["", f"# {summary}", f"[{section}]"] if section else [""]
        for key in keys:
            name, value = key.name.rpartition(".")[2], values[key.name]
            lines += textwrap.wrap(key.description, 98, initial_indent="# ", subsequent_indent="# ")
            if value is None or value == ():
                lines.append(f"# {name} = {format_value('' if value is None else value)}")
            else:
                lines.append(f"{name} = {format_value(value)}")
    for name, overrides in scenario.variants.items():
        lines += ["", f"[variants.{name}]"]
        lines += [f"{key} = {format_value(value)}" for key, value in overrides.items()]
    return "\n".join([*lines, "", _VARIANT_EXAMPLE])


def format_reference() -> str:
    """Return the text of docs/reference/scenario.md."""
    lines = [_INTRODUCTION]
    for section, summary, keys in _list_sections():
        lines += [f"## `[{section}]`\n\n{summary}\n" if section else "## Top level\n"]
        lines += ["| Key | Default | Meaning | Accepts |", "|---|---|---|---|"]
        for key in keys:
            default = "unset" if key.default is None else f"`{format_value(key.default)}`"
            cells = (f"`{key.name.rpartition('.')[2]}`", default, key.description)
            lines.append(f"| {' | '.join(cells)} | {describe_type(key)} |")
        lines.append("")
    return "\n".join(lines)


def _list_sections() -> Iterator[tuple[str, str, Iterator[Key]]]:
    """Yield each section's name ('' at the top level), summary and keys."""
    defaults = Scenario()
    groups = itertools.groupby(get_keys().values(), lambda key: key.name.rpartition(".")[0])
    for section, keys in groups:
        yield section, inspect.getdoc(getattr(defaults, section, defaults)) or "", keys


if __name__ == "__main__":
    print(format_reference(), end="")
