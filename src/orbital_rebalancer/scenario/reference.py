"""Text generated from the schema: the commented scenario of `init` and docs/scenario.md.

Regenerate the page with: python -m orbital_rebalancer.scenario.reference > docs/scenario.md
"""

import inspect
import itertools
import textwrap
from collections.abc import Iterator
from typing import Any

import tomli_w

from orbital_rebalancer.scenario.keys import Key, describe_type, get_keys, get_values
from orbital_rebalancer.scenario.schema import Scenario

_INTRODUCTION = """\
# Scenario reference

A scenario is a UTF-8 TOML file. Every key has a default, so a file holds only what differs.
`orbital-rebalancer init` writes a commented one, and `examples/orbit.toml` is the reference
scenario. This page is generated from the schema with
`python -m orbital_rebalancer.scenario.reference > docs/scenario.md`.

- An unknown key, a value out of range, `nan` and `inf` are errors (exit status 2).
- Relative paths resolve against the scenario's directory. See the [table forms](data.md#tables).
- `reserve_wh <= initial_wh <= battery_wh` and `min_rate_bps <= max_rate_bps` must hold.
- A scenario has at most 100,000 satellites.

## Overrides and variants

`--set section.key=value` overrides one key. The value is TOML, or else a plain string. A relative
path resolves against the working directory, and an empty value unsets an optional key.

A `[variants.NAME]` table is a named set of overrides. `--variant NAME` applies it, and `compare`
accepts its name in place of a policy.

```toml
[variants.fedavg]
planner.policy = "none"
training.sampler = "uniform"
```

Later sources win: the defaults, the file, each `--variant`, each `--set`, then `--policy` and
`--seed`.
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
    """Return the text of docs/scenario.md."""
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
