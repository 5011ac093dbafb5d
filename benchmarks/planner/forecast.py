"""Print the forecast of a scenario file as JSON. A later run finds it in the cache."""

import sys

import msgspec

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.forecasts import ForecastJob, load_forecast
from orbital_rebalancer.scenario.loader import load_scenario

if __name__ == "__main__":
    inputs = load_inputs(load_scenario(sys.argv[1]))
    job = ForecastJob(
        inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names, inputs.profile
    )
    print(msgspec.json.encode(load_forecast(job)).decode())
