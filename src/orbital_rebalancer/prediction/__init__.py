"""The built-in convergence predictor, marginal gains and online correction."""
