"""Runs the examples of the manual's pages, and rewrites the outputs that the pages show.

    python docs/tools/refresh_outputs.py [PAGE ...]

A comment selects what the text block after it shows of the preceding example's standard output:
`<!-- output -->` all of it, `<!-- output 3-7 -->` these lines, and `<!-- output REGEX -->` the
matching lines. No test compares the outputs, because another BLAS kernel gives other numbers.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from PIL import Image

ROOT = Path(__file__).parents[2]
EXAMPLE_PATTERN = re.compile(
    r"^```(?P<language>sh|python)\n(?P<source>.*?)^```\n"
    r"(?:\n<!-- output ?(?P<selector>[^\n]*?) -->\n```text\n(?P<output>.*?)^```\n)?",
    re.DOTALL | re.MULTILINE,
)
SEPARATOR = "end of example"


def list_pages() -> list[Path]:
    """Return the pages that have examples."""
    pages = sorted((ROOT / "docs").rglob("*.md"))
    return [page for page in pages if EXAMPLE_PATTERN.search(page.read_text())]


def run_script(command: list[str], directory: Path) -> str:
    """Return the standard output of command, which finds this environment's programs first."""
    search_path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    process = subprocess.run(
        command,
        cwd=directory,
        env=os.environ | {"PATH": search_path},
        capture_output=True,
        text=True,
        timeout=900,
    )
    if process.returncode:
        raise RuntimeError(f"{command} exited with {process.returncode}:\n{process.stderr}")
    return process.stdout


def create_placeholders(text: str, directory: Path) -> None:
    """Create the paths that the examples in text expect the reader to have."""
    ignore_data = shutil.ignore_patterns("data")
    shutil.copytree(ROOT / "examples", directory / "examples", ignore=ignore_data)
    if "RUN_DIRECTORY" in text:
        options = ["--set", "training.target_accuracy=0.3", "--output", "RUN_DIRECTORY"]
        run_script(["orbital-rebalancer", "run", "--engine", "in-process", *options], directory)
    if "IMAGE_DIRECTORY" in text:
        (directory / "IMAGE_DIRECTORY").mkdir()
        Image.new("RGB", (64, 64), "navy").save(directory / "IMAGE_DIRECTORY" / "sea.png")


def run_examples(page: Path, directory: Path) -> list[str]:
    """Run the examples of page in the empty directory, and return the standard output of each.

    The python blocks form one script, which runs before the sh blocks.
    """
    create_placeholders(page.read_text(), directory)
    examples = list(EXAMPLE_PATTERN.finditer(page.read_text()))
    outputs = {}
    for language, command, separator in [
        ("python", [sys.executable], f"print({SEPARATOR!r})\n"),
        ("sh", ["sh", "-ex"], f"echo {SEPARATOR}\n"),
    ]:
        sources = [example["source"] for example in examples if example["language"] == language]
        script_path = directory / f"{language}_examples"
        script_path.write_text(separator.join(sources))
        output = run_script([*command, script_path.name], directory)
        outputs[language] = iter(output.split(f"{SEPARATOR}\n"))
    return [next(outputs[example["language"]]) for example in examples]


def select_lines(output: str, selector: str) -> str:
    lines = [line.rstrip() for line in output.splitlines()]
    if bounds := re.fullmatch(r"(\d+)-(\d+)", selector):
        lines = lines[int(bounds[1]) - 1 : int(bounds[2])]
    else:
        lines = [line for line in lines if re.search(selector, line)]
    return "\n".join(lines).strip("\n") + "\n"


def refresh_page(page: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        outputs = run_examples(page, Path(directory))
    text = page.read_text()
    for example, output in reversed(
        list(zip(EXAMPLE_PATTERN.finditer(text), outputs, strict=True))
    ):
        if example["selector"] is not None:
            start, stop = example.span("output")
            lines = select_lines(output.replace(f"{directory}/", ""), example["selector"])
            text = text[:start] + lines + text[stop:]
    page.write_text(text)


if __name__ == "__main__":
    for page in map(Path, sys.argv[1:]) if sys.argv[1:] else list_pages():
        refresh_page(page)
