"""Measures a cluster of separate machines at saturation and through a failure domain's loss."""
