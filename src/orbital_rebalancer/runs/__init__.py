"""The life cycle of one run: inputs, resources, execution, status and results."""
