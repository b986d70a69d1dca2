"""The implementation of bench/drain and bench/demo."""
