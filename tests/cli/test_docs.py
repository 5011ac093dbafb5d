"""Executes the sh and python blocks of the manual's pages, each page in an empty directory."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from cli_runner import QUICK_OPTIONS, run_command
from PIL import Image

from orbital_rebalancer.cli.main import COMMANDS

ROOT = Path(__file__).parents[2]
DOCS_DIRECTORY = ROOT / "docs"
SHELL_PAGES = (
    "capture checker cli constellation experiments faults fedbuff ground models orbit study "
    "tutorial"
)


def read_blocks(page, language):
    text = (DOCS_DIRECTORY / page).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    assert blocks
    return blocks


def read_shell_scripts():
    """Return one script per page, but one per block of planning.md, whose blocks share no file."""
    blocks = read_blocks("planning.md", "sh")
    scripts = {f"planning-{index}": block for index, block in enumerate(blocks)}
    return scripts | {
        page: "".join(read_blocks(f"{page}.md", "sh")) for page in SHELL_PAGES.split()
    }


def run_example(command, directory):
    search_path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    process = subprocess.run(
        command,
        cwd=directory,
        env=os.environ | {"PATH": search_path},
        capture_output=True,
        text=True,
        timeout=900,
    )
    assert process.returncode == 0, process.stderr


def create_placeholders(script, directory):
    """Create the paths that script expects the reader to have."""
    shutil.copytree(ROOT / "examples", directory / "examples")
    if "RUN_DIRECTORY" in script:
        run_command("run", *QUICK_OPTIONS, "--output", directory / "RUN_DIRECTORY")
    if "IMAGE_DIRECTORY" in script:
        (directory / "IMAGE_DIRECTORY").mkdir()
        Image.new("RGB", (64, 64), "navy").save(directory / "IMAGE_DIRECTORY" / "sea.png")


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("name", read_shell_scripts())
def test_shell_examples_succeed(name, tmp_path):
    script = read_shell_scripts()[name]
    if "custom_model" in script:
        pytest.importorskip("torch")
    create_placeholders(script, tmp_path)
    run_example(["sh", "-exc", script], tmp_path)


@pytest.mark.parametrize("page", ["cli", "run-directory"])
def test_python_examples_succeed_in_a_script_without_a_main_guard(page, tmp_path):
    script = "".join(read_blocks(f"{page}.md", "python"))
    create_placeholders(script, tmp_path)
    (tmp_path / "script.py").write_text(script)
    run_example([sys.executable, "script.py"], tmp_path)


def test_readme_commands_succeed(tmp_path):
    readme = (ROOT / "README.md").read_text()
    commands = re.findall(r"^orbital-rebalancer \w+ demo[^#\n]*", readme, re.MULTILINE)
    assert commands
    # One seed and a low target keep the comparison short.
    quick_options = " --seeds 0 --set training.target_accuracy=0.3"
    quick_options += " --set training.target_class_recall=0"
    script = "\n".join(line + quick_options * (" compare " in line) for line in commands)
    run_example(["sh", "-exc", script], tmp_path)


def test_relative_links_resolve():
    dead_links = []
    for page in [*ROOT.glob("*.md"), *DOCS_DIRECTORY.glob("*.md"), *ROOT.glob("journal/*.md")]:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                dead_links.append((page.name, name, anchor))
    assert dead_links == []


def test_pages_that_the_code_names_exist():
    paths = [
        path for name in ("src", "benchmarks", "examples") for path in (ROOT / name).rglob("*")
    ]
    text = "".join(path.read_text() for path in paths if path.suffix in (".py", ".toml"))
    pages = set(re.findall(r"(?:docs|journal)/[\w-]+\.md", text))
    assert pages
    assert [page for page in pages if not (ROOT / page).exists()] == []


def test_every_command_is_documented():
    text = (DOCS_DIRECTORY / "cli.md").read_text()
    assert [name for panel in COMMANDS.values() for name in panel if f"`{name}" not in text] == []
