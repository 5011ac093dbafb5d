"""PyTorch modules as models. Only scenarios that use one import this package."""
