"""Executes the examples of the manual, each page in an empty directory, and verifies its links."""

import pkgutil
import re
import runpy
import shlex

import pytest
import typer.main
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.cli.main import COMMANDS, app

DOCS_DIRECTORY = REPOSITORY_ROOT / "docs"
MANUAL_PAGES = [*REPOSITORY_ROOT.glob("*.md"), *DOCS_DIRECTORY.rglob("*.md")]
EXAMPLE_TOOL = runpy.run_path(DOCS_DIRECTORY / "tools" / "refresh_outputs.py")
EXIT_STATUS_PATTERN = re.compile(r"^exit status \d+$", re.MULTILINE)


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.processes
@pytest.mark.parametrize("page", EXAMPLE_TOOL["list_pages"](), ids=lambda page: page.stem)
def test_examples_succeed(page, tmp_path):
    """The python blocks run as a script without a main guard."""
    text = page.read_text()
    if "from torch import" in text:
        pytest.importorskip("torch")
    output = "".join(EXAMPLE_TOOL["run_examples"](page, tmp_path))
    assert EXIT_STATUS_PATTERN.findall(output) == EXIT_STATUS_PATTERN.findall(text)


def test_every_output_is_shown_and_follows_an_example():
    assert DOCS_DIRECTORY / "tutorial.md" in EXAMPLE_TOOL["list_pages"]()
    for page in MANUAL_PAGES:
        text = page.read_text()
        outputs = [example["output"] for example in EXAMPLE_TOOL["EXAMPLE_PATTERN"].finditer(text)]
        shown_count = sum(bool(output and output.strip()) for output in outputs)
        assert shown_count == text.count("\n<!-- output"), page


def test_shown_commands_have_valid_options():
    """This covers the commands that need data or several hosts, and so are not executed."""
    commands = typer.main.get_command(app).commands
    text = "".join(page.read_text() for page in MANUAL_PAGES).replace("\\\n", "")
    lines = re.findall(r"^ *orbital-rebalancer (\w.*)", text, re.MULTILINE)
    lines = [line for line in lines if not line.startswith("trains ")]  # the README's first line
    assert lines
    for line in lines:
        name, *arguments = shlex.split(line, comments=True)
        known_options = {option for item in commands[name].params for option in item.opts}
        assert {word for word in arguments if word.startswith("--")} <= known_options, line


def test_shown_make_targets_exist():
    text = "".join(page.read_text() for page in MANUAL_PAGES)
    shown_targets = set(re.findall(r"(?:^|`)make ([\w-]+)", text, re.MULTILINE))
    rules = re.findall(r"^([\w -]+):", (REPOSITORY_ROOT / "Makefile").read_text(), re.MULTILINE)
    assert {"run", "test"} <= shown_targets <= set(" ".join(rules).split())


def test_generated_reference_is_current():
    pages = runpy.run_path(DOCS_DIRECTORY / "tools" / "generate_reference.py")["generate_pages"]()
    outdated_names = [path.name for path, text in pages.items() if path.read_text() != text]
    assert outdated_names == [], "run: make docs"


def test_relative_links_resolve():
    dead_links = []
    journal_pages = [
        *REPOSITORY_ROOT.glob("journal/*.md"),
        *REPOSITORY_ROOT.glob("journal/rules/*"),
    ]
    for page in MANUAL_PAGES + journal_pages:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                dead_links.append((page.name, name, anchor))
    assert dead_links == []


def test_readme_links_to_every_page():
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    paths = [page.relative_to(REPOSITORY_ROOT) for page in DOCS_DIRECTORY.rglob("*.md")]
    assert [path for path in paths if f"]({path})" not in readme] == []


def test_pages_that_the_code_names_exist():
    paths = [
        path
        for name in ("src", "benchmarks", "examples")
        for path in (REPOSITORY_ROOT / name).rglob("*")
    ]
    text = "".join(path.read_text() for path in paths if path.suffix in (".py", ".toml", ".yaml"))
    pages = set(re.findall(r"(?:docs|journal)/[\w/-]+\.md", text))
    assert pages
    assert [page for page in pages if not (REPOSITORY_ROOT / page).exists()] == []


def test_import_paths_in_the_manual_resolve():
    text = "".join(page.read_text() for page in MANUAL_PAGES)
    names = set(re.findall(r"`(orbital_rebalancer\.[\w.]+)[`(]", text))
    assert "orbital_rebalancer.runtime.etcd_cluster.run_local_etcd" in names
    assert [name for name in names if not callable(pkgutil.resolve_name(name))] == []


def test_every_command_is_documented():
    text = (DOCS_DIRECTORY / "reference" / "commands.md").read_text()
    assert [name for panel in COMMANDS.values() for name in panel if f"`{name}" not in text] == []
