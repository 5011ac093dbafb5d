"""Chooses the recipe, the trainers and the move, and reviews that choice."""
