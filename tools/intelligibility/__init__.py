"""The sounds and the speech recognizer of `measure_intelligibility.py`."""
