"""A function as data.source. Replace StripeDataset with your own data set."""

import numpy as np

CLASS_NAMES = ("Fields", "Dunes")


class StripeDataset:
    """Noisy stripes, in the form of a torchgeo data set: bands first, and a class index."""

    def __init__(self, split):
        self.seed, self.length = {"train": (0, 1600), "val": (1, 200), "test": (2, 200)}[split]

    def __len__(self):
        return self.length

    def __getitem__(self, index):
        rng, label = np.random.default_rng([self.seed, index]), index % 2
        stripes = np.sin(np.arange(32) * (0.3, 1.2)[label] + rng.uniform(0, 6))
        image = stripes + label * 0.2 + rng.normal(0, 1, (4, 32, 32))
        latitude, longitude = rng.uniform(0, 50) * (1, -1)[label], rng.uniform(-180, 180)
        return {"image": image, "label": label, "latitude": latitude, "longitude": longitude}


def load_images():
    for split in ("train", "val", "test"):
        dataset = StripeDataset(split)
        for index in range(len(dataset)):
            sample = dataset[index]
            yield {
                "image": sample["image"],
                "label": CLASS_NAMES[sample["label"]],
                "split": split,
                "latitude_deg": sample["latitude"],
                "longitude_deg": sample["longitude"],
                "region": "east" if sample["longitude"] > 0 else "west",
            }
