"""The built-in models, and the loading and export of any model."""
