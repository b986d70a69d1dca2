"""The implementation of bench/io. Each <name>_suite.py is found by its file name and defines SUITE."""
