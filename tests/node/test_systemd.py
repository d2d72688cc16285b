from types import SimpleNamespace

from skerry.operator.install.systemd import write_unit


def test_a_unit_escapes_what_systemd_would_expand_in_a_path(tmp_path):
    (directory := tmp_path / "50% $full").mkdir()
    config = SimpleNamespace(data_dir=directory / 'a "b"')
    unit = write_unit("oslo/node-1", directory / "skerry.toml", config).read_text()
    assert f'node run "{tmp_path}/50%% $$full/skerry.toml"' in unit
    assert f'ReadWritePaths="{tmp_path}/50%% $full/a \\"b\\"" "{tmp_path}/50%% $full"' in unit
