import shutil
from pathlib import Path

import pytest
from PIL import Image

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.datasets.layout import find_classes
from orbital_rebalancer.scenario.loader import load_scenario

CLASS_NAMES = ("Forest", "SeaLake", "train_station")


def label_directories(directories, class_depth=None):
    notices = []
    labels = find_classes(
        Path("source"), [f"{name}/0.png" for name in directories], notices, class_depth
    )
    return {name.removesuffix("/0.png"): label for name, label in labels.items()}, notices


@pytest.mark.parametrize(
    "patterns",
    [
        "{}",
        "EuroSAT/2750/{}",
        "train/{}",
        "train_set/{} test_set/{}",
        "TrainData/{} VAL/{} testset/{}",
        "train/{} test/{} pred",
        "train/{} test/{} samples",
        "train/{} samples",
        "train/{} test",
        "train/{}/images val/images test/images",
        "seg_train/seg_train/{} seg_test/seg_test/{} seg_pred/seg_pred",
        "train/images/{} val2017/{}",
        "fold1/train/{} fold1/test/{} fold2/train/{}",
        "{}/train {}/test",
        "{}/2019 {}/2020",
    ],
)
def test_classes_are_found_at_their_level(patterns):
    directories = {p.format(name): name for p in patterns.split() for name in CLASS_NAMES}
    expected = {path: name for path, name in directories.items() if name in path}
    assert label_directories(directories)[0] == expected


def test_spellings_of_a_class_are_merged_across_splits():
    expected = {"train/Forest": "Forest", "val/Forest": "Forest", "test/forest": "Forest"}
    expected |= {"train/SeaLake": "SeaLake", "test/sea_lake": "SeaLake"}
    labels, notices = label_directories(expected)
    assert labels == expected
    assert notices[1].endswith("forest as Forest, sea_lake as SeaLake")


def test_sibling_directories_that_differ_in_case_stay_apart():
    expected = {"train/a": "a", "train/A": "A", "test/a": "a", "test/A": "A"}
    labels, notices = label_directories(expected)
    assert labels == expected
    assert notices[0].endswith("separate classes: A, a")


@pytest.mark.parametrize(
    ("directories", "cause"),
    [
        ("east/crop east/sea west/crop west/sea", "east, west share the subdirectories crop, sea"),
        ("a/crop a/sea b/crop b/town c/sea c/town", "share the subdirectories crop, sea, town"),
        ("2019/0 2019/1 2020/0 2020/1", "share the subdirectories 0, 1"),
        ("crop sea data/crop data/sea", "data has subdirectories that are named like the classes"),
        ("crop sea town test", "test may be a split or a class"),
    ],
)
def test_directories_that_may_not_be_classes_are_refused(directories, cause):
    with pytest.raises(InputError, match=f"ambiguous: .*{cause}.*data.class_depth"):
        label_directories(directories.split())


@pytest.mark.parametrize(("class_depth", "expected"), [(1, ("east", "west")), (2, ("A", "B", "C"))])
def test_class_depth_selects_the_level(build_scenario, image_directory, class_depth, expected):
    source = image_directory.with_name("regions")
    for region, pattern in (("east", "?.png"), ("west", "??.png")):
        shutil.copytree(image_directory, source / region, ignore=shutil.ignore_patterns(pattern))
    dataset = load_dataset(build_scenario(source=source, class_depth=class_depth))
    assert dataset.spec.class_names == expected


@pytest.mark.parametrize(
    "unlabelled", ["pred/unlabeled", "train/Unlabelled", "val/images", "seg_pred/seg_pred"]
)
def test_class_depth_merges_spellings_and_skips_unlabelled_images(unlabelled):
    classes = {"train/Forest": "Forest", "train/SeaLake": "SeaLake"}
    classes |= {"test/forest": "Forest", "test/sea_lake": "SeaLake"}
    expected = {f"{path}/{site}": classes[path] for path in classes for site in ("east", "west")}
    with pytest.raises(InputError, match=r"data\.class_depth"):
        label_directories([*expected, unlabelled])
    assert label_directories([*expected, unlabelled], 2)[0] == expected
    with select_readers(3):
        assert len(set(label_directories([*expected, unlabelled], 2)[0].values())) == 5


@pytest.mark.parametrize(
    ("directories", "cause"),
    [
        ("east/SeaLake east/Forest west/sea_lake", "SeaLake, sea_lake may be one class"),
        ("train/A train/B test/unknown", "unknown, the only directory of test"),
    ],
)
def test_class_depth_refuses_ambiguous_classes(directories, cause):
    with pytest.raises(InputError, match=f"ambiguous: {cause}"):
        label_directories(directories.split(), 2)


@pytest.mark.parametrize(
    "directories",
    ["train/a train/A test/a", "east/A east/B west/C", "part1/A part2/B", "x/valid x/invalid"],
)
def test_class_depth_keeps_distinct_classes(directories):
    expected = {path: path.split("/")[1] for path in directories.split()}
    assert label_directories(expected, 2)[0] == expected


@pytest.mark.parametrize(
    "extra",
    [
        "train/A/masks/0.png",
        "val/east/0.png val/west/0.png",
        "train/A/0_mask.png train/B/0_mask.png",
    ],
)
def test_stored_run_keeps_its_inferred_classes(extra):
    names = [f"{path}/0.png" for path in ("train/A", "train/B", "test/a", "test/b")] + extra.split()
    with pytest.raises(InputError, match="ambiguous"):
        find_classes(Path("source"), names, [])
    with select_readers(3):
        assert find_classes(Path("source"), names, [])["test/a/0.png"] == "A"


@pytest.mark.parametrize("files", ["1.png 1_mask.png", "p_B02.tif p_B8A.tif", "p/VV.tif p/VH.tif"])
def test_bands_and_masks_in_separate_files_are_refused(files):
    names = [f"{name}/{file}" for name in CLASS_NAMES for file in files.split()]
    with pytest.raises(InputError, match="bands or masks of one image"):
        find_classes(Path("source"), names, [])
    assert len(find_classes(Path("source"), names, [], class_depth=1)) == len(names)


@pytest.mark.parametrize(
    "directories", ["train test", "images masks", "train/images train/masks val/images val/masks"]
)
def test_layouts_without_classes_are_refused(directories):
    with pytest.raises(InputError, match="are not classes"):
        label_directories(directories.split())


@pytest.mark.parametrize(
    "patterns", ["east/{} west/{}", "a/{} b/{} train/{}", "{}/images {}/masks"]
)
def test_ambiguous_class_levels_are_refused(patterns):
    with pytest.raises(InputError, match=r"ambiguous: .* share the subdirectories"):
        label_directories(p.format(name) for p in patterns.split() for name in CLASS_NAMES)


def test_a_class_name_that_is_not_utf_8_is_refused():
    with pytest.raises(InputError, match=r"'for\\udceat' is not UTF-8"):
        label_directories(["for\udceat", "mer"])


def test_class_depth_skips_the_subdirectories_of_unlabelled_images():
    directories = ["train/Forest", "train/River", "unlabeled/scene_1", "unlabeled/scene_2"]
    names = [f"{directory}/0.png" for directory in directories]
    labels = find_classes(Path("source"), names, [], class_depth=2)
    assert set(labels.values()) == {"Forest", "River"}


@pytest.mark.parametrize(
    "directories",
    [
        "test_site/2020 test_site/2021 forest",
        "test_site/2020 test_site/2021 train_station/2020 train_station/2021 forest/2020",
    ],
)
def test_dates_below_a_class_with_a_split_word_do_not_become_classes(tmp_path, directories):
    names = [f"{directory}/0.png" for directory in directories.split()]
    with pytest.raises(InputError, match="test_site may be a split or a class"):
        find_classes(tmp_path, names, [])
    assert find_classes(tmp_path, names, [], 1) == {name: name.split("/")[0] for name in names}
    with select_readers(7):
        assert set(find_classes(tmp_path, names, []).values()) == {"2020", "2021"}


def test_started_run_does_not_cache_an_ambiguous_tree_for_new_runs(tmp_path):
    for index, name in enumerate(["test_site/2020", "test_site/2021", "forest"] * 4):
        (tmp_path / name).mkdir(parents=True, exist_ok=True)
        Image.new("L", (8, 8), 10 * index).save(tmp_path / name / f"{index}.png")
    scenario = load_scenario(overrides={"data.source": str(tmp_path)})
    with select_readers(7):
        assert load_dataset(scenario).spec.class_names == ("2020", "2021")
    with pytest.raises(InputError, match="test_site may be a split or a class"):
        load_dataset(scenario)


@pytest.mark.parametrize(
    "directories",
    [
        "train_station/2020-06-01T10 train_station/2021-06-01T10 forest",
        "train_station/2020-06-01T10:00:00+00:00 train_station/2021-06-01T10:00:00.5Z forest",
        "train_station/Scene_1 train_station/Tile1 forest",
        "train_station/2020 train_station/2021 test_site/2020 test_site/2021",
    ],
)
def test_timestamps_and_dates_below_unrelated_names_are_ambiguous(tmp_path, directories):
    with pytest.raises(InputError, match="train_station may be a split or a class"):
        find_classes(tmp_path, [f"{directory}/0.png" for directory in directories.split()], [])


@pytest.mark.parametrize("splits", [("train", "test"), ("seg_train", "seg_test")])
def test_years_below_splits_are_classes(tmp_path, splits):
    names = [f"{split}/{year}/0.png" for split in splits for year in (2020, 2021)]
    assert set(find_classes(tmp_path, names, []).values()) == {"2020", "2021"}
