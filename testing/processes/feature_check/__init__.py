"""The recorder and the checks of `check_features.py`."""
