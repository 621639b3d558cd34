package record

import "testing"

func TestAStatementIsGivenOnce(t *testing.T) {
	if _, statement, err := LiftStatement([]byte(`{"statement":"a","st\u0061tement":"b"}`)); err == nil {
		t.Errorf("of two statements, %q was taken", statement)
	}
}
