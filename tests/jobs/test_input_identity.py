"""Which changes of its inputs and modules a stored run accepts, and where it finds them."""

import json
import shutil

import openpyxl
import pytest
from support.commands import run_command, run_json_command
from support.launchers import SCENARIO, build_options

from orbital_rebalancer.jobs import fingerprint

HEADER = "time_s,kind,target,duration_s\n"
ROW = "9000,pause,sat1,5\n"
POLICY = """
from gated_policy import *
try:
    import local_settings, absent_settings
except ImportError:
    pass
"""
ELEMENTS = "1 25544U\n2 25544\n"
ION_PLAN = "a contact +0 +60 1 2 1000\n"


def hash_text(tmp_path, key, name, text):
    (tmp_path / name).write_text(text)
    return fingerprint._hash_input(key, tmp_path / name)


@pytest.mark.parametrize(
    ("key", "name", "text", "commented_text"),
    [
        ("faults.schedule", "a.csv", HEADER + ROW, f'# a "title\n{HEADER}# {ROW}{ROW}"# a, b"\n'),
        ("data.label_counts", "a.csv", "# satellite,a\nx,1\n", "# satellite,a\n# b\nx,1\n"),
        ("constellation.contacts", "a.ionrc", ION_PLAN, f"# a\n{ION_PLAN.strip()}  # b\n"),
        ("constellation.elements", "a.tle", ELEMENTS, f"# a\n{ELEMENTS}"),
        ("constellation.elements", "a.kvn", "CCSDS_OMM_VERS=2\n", "CCSDS_OMM_VERS=2\nCOMMENT a\n"),
        ("constellation.elements", "a.xml", "<a>\n1</a>", "<a>\n<!-- b\nc -->\n1<!--d--></a>"),
    ],
)
def test_comment_changes_no_hash(tmp_path, key, name, text, commented_text):
    assert hash_text(tmp_path, key, name, text) == hash_text(tmp_path, key, name, commented_text)


@pytest.mark.parametrize(
    "text",
    [
        "# satellite,{}\nx,1\n",
        "#,satellite,{}\n1,x,1\n",
        "note,satellite,a\n# first,x,{}\n",
        'satellite,note,a\nx,"first\n# second",{}\n',
        'satellite,a\n"# x",{}\n',
    ],
)
def test_header_or_row_that_starts_like_a_comment_is_hashed(tmp_path, text):
    hashes = {hash_text(tmp_path, "data.label_counts", "a.csv", text.format(n)) for n in (1, 2)}
    assert len(hashes) == 2


@pytest.mark.parametrize("text", ["<a><![CDATA[<!--{}-->]]></a>", "<a><!--b-->{}<!--c--></a>"])
def test_xml_content_is_hashed(tmp_path, text):
    key = "constellation.elements"
    assert len({hash_text(tmp_path, key, "a.xml", text.format(n)) for n in (1, 2)}) == 2


def test_only_the_table_of_a_workbook_is_hashed(tmp_path):
    def hash_workbook(comment, column="Forest", tile_count=7):
        workbook = openpyxl.Workbook()
        for row in (
            [f"# {comment}"],
            ["satellite", column],
            ["sat0", tile_count],
            [f"# {comment}"],
        ):
            workbook.active.append(row)
        workbook.active["B3"].comment = openpyxl.comments.Comment(comment, "")
        workbook.save(path := tmp_path / "a.xlsx")
        return fingerprint._hash_input("data.label_counts", path)

    expected = hash_workbook("first")
    assert hash_workbook("second") == expected
    assert expected not in (hash_workbook("first", "River"), hash_workbook("first", tile_count=8))


@pytest.fixture(scope="module")
def original_project(tmp_path_factory):
    project = tmp_path_factory.mktemp("inputs") / "project"
    project.mkdir()
    shutil.copy(SCENARIO, project)
    shutil.copy(SCENARIO.with_name("gated_policy.py"), project)
    (project / "user_policy.py").write_text(POLICY)
    (project / "local_settings.py").write_text(
        "import os\nopen(os.path.dirname(__file__) + '/imported', 'w').close()\n"
    )
    (project / "faults.csv").write_text(f"{HEADER}# first\n{ROW}")
    policy = read_policy_name(project)
    settings = {"training.horizon_s": 30, "training.target_accuracy": 0.99}
    settings |= {"planner.policy": f"user_policy:{policy}", "data.tiles_per_satellite": 100}
    options = build_options(settings | {"faults.schedule": project / "faults.csv"})
    run_command(
        "run", project / SCENARIO.name, *options, "--output", project / "run", exit_status=3
    )
    return project


def read_policy_name(project):
    return (project / SCENARIO.name).read_text().partition("gated_policy:")[2].partition('"')[0]


@pytest.fixture
def project(original_project, tmp_path):
    """A copy, whose original is out of reach during the test."""
    hidden_project = original_project.rename(original_project.with_name("hidden"))
    yield shutil.copytree(hidden_project, tmp_path / "copy")
    hidden_project.rename(original_project)


def extend_run(directory, exit_status):
    arguments = "resume", directory, "--set", "training.horizon_s=60"
    return run_json_command(*arguments, exit_status=exit_status)


@pytest.mark.processes
def test_removed_module_is_still_imported_and_an_added_one_is_not(project):
    (project / "local_settings.py").unlink()
    (project / "absent_settings.py").write_text("raise SystemExit('an added module was imported')")
    (project / "imported").unlink()
    assert extend_run(project / "run", 3)["outcome"] == "horizon"
    assert (project / "imported").exists()


@pytest.mark.processes
def test_run_resumes_after_a_comment_was_edited(project):
    (project / "faults.csv").write_text(f"{HEADER}{ROW}# second\n")
    assert extend_run(project / "run", 3)["outcome"] == "horizon"


def test_hash_of_an_older_run_may_cover_comments(tmp_path):
    (path := tmp_path / "faults.csv").write_text(f"{HEADER}# first\n{ROW}")
    released_hash = fingerprint.xxh3_128_hexdigest(path.read_bytes())
    assert fingerprint.has_input_hash("faults.schedule", path, released_hash)
    path.write_text(f"{HEADER}# first\n{ROW.replace('sat1', 'sat2')}")
    assert not fingerprint.has_input_hash("faults.schedule", path, released_hash)


@pytest.mark.processes
def test_older_run_resumes_with_a_stored_hash_that_covers_comments(tmp_path):
    (faults_path := tmp_path / "faults.csv").write_text(f"{HEADER}# first\n{ROW}")
    settings = {"training.horizon_s": 30, "training.target_accuracy": 0.99}
    settings |= {"planner.policy": "none", "data.tiles_per_satellite": 100}
    options = build_options(settings | {"faults.schedule": faults_path})
    run_command("run", SCENARIO, *options, "--output", directory := tmp_path / "run", exit_status=3)
    shutil.rmtree(directory / "inputs")
    identity = json.loads((path := directory / "run.json").read_text())
    released_hash = fingerprint.xxh3_128_hexdigest(faults_path.read_bytes())
    identity["description"]["input_hashes"]["faults.schedule"] = released_hash
    path.write_text(json.dumps(identity | {"format_version": 3}))
    assert extend_run(directory, 3)["outcome"] == "horizon"


@pytest.mark.processes
def test_moved_run_ignores_unrelated_files_with_the_names_of_its_own(original_project, tmp_path):
    directory = shutil.copytree(original_project / "run", tmp_path / "run")
    (tmp_path / "faults.csv").write_text(HEADER + ROW.replace("sat1", "sat2"))
    (tmp_path / "user_policy.py").write_text("raise RuntimeError\n")
    assert extend_run(directory, 3)["outcome"] == "horizon"
