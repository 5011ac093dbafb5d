"""Open bug: no setting reads some trees with the classes that 0.3.0 found."""

from pathlib import Path

from known_issues.support import capture_error, mark_known_issue

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.layout import find_classes


@mark_known_issue("data.class_depth neither merges spellings nor skips unlabelled images")
def test_splits_with_named_subdirectories_can_be_merged():
    parents = ["train/Forest", "train/SeaLake", "test/forest", "test/sea_lake"]
    names = [
        f"{parent}/{site}{index % 2}/0.png"
        for index, parent in enumerate(parents)
        for site in ("east", "west")
    ] + ["pred/unlabeled/0.png"]
    is_refused = capture_error(InputError, find_classes, Path("source"), names, [])
    labels = find_classes(Path("source"), names, [], class_depth=2 if is_refused else None)
    assert len(set(labels.values())) == 2
