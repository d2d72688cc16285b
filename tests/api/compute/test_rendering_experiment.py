from experiments.rendering import compare


def test_the_ways_of_rendering_that_the_journal_compares_still_agree(capsys):
    compare.main(rounds=1)
    assert capsys.readouterr().out.count("µs a row") == 5
