"""The `predict` command."""

from pathlib import Path
from typing import Annotated

import typer

from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.cli.options import JsonOption
from orbital_rebalancer.cli.output import print_json, print_message, print_table
from orbital_rebalancer.cli.user_code import isolate_user_code

MODEL_FILE = "model.safetensors"


def predict_classes(
    model: Annotated[Path, typer.Argument(help="A run directory, or a safetensors file from one.")],
    images: Annotated[Path, typer.Argument(help="An image, or a directory of images.")],
    factory: Annotated[
        str | None,
        typer.Option(metavar="PACKAGE.MODULE:FACTORY", help="Required for a PyTorch model."),
    ] = None,
    output: Annotated[Path | None, typer.Option(metavar="FILE", help="Save a CSV.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Classify a directory of images with a trained model."""
    from orbital_rebalancer.base.containment import require_contained_files
    from orbital_rebalancer.jobs.output_files import has_columns, require_replaceable, write_output
    from orbital_rebalancer.scenario.tables import write_table
    from orbital_rebalancer.training.models.export import Prediction, predict_images

    if model.is_dir():
        require_contained_files(model)
    if output is not None:
        require_replaceable(output, "predict", is_own_kind=has_columns(output, Prediction._fields))
    with isolate_user_code(), enter_stage("Classifying"):
        predictions = predict_images(
            model / MODEL_FILE if model.is_dir() else model, images, factory
        )
    if output is not None:
        with write_output(output, "predict") as temporary_path:
            write_table(temporary_path, Prediction._fields, predictions)
        print_message(f"Wrote {len(predictions):,} predictions to {output}")
    if as_json:
        print_json({"predictions": [prediction._asdict() for prediction in predictions]})
    elif output is None:
        print_table(Prediction._fields, predictions)
