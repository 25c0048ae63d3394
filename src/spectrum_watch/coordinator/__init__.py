"""The coordinator: drives the fusion of each frame and proposes the maps to the holders."""
