from experiments.mapper import compare
from skerry.mapper import Transaction


def test_the_three_mappers_leave_the_same_rows():
    mappers = compare.General, compare.Generated, Transaction
    general, generated, native = (compare.measure(mapper, 3)[1] for mapper in mappers)
    assert general == generated == native != {}
