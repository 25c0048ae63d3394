"""Simulated radios and the ground truth behind them. No role imports this package."""
