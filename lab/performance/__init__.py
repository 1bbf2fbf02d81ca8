"""Generates the published tables and plots from the raw results in lab/results. Run `lab results COMMIT`."""
