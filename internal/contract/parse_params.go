package contract

// A Param is one of the values that a policy fills in.
type Param struct {
	Arg
	Item Arg // of a list
}

// Params lists the template's parameters as it declares them.
func (t *Template) Params() (params []Param) {
	for _, f := range t.params.fields {
		param := Param{Arg: f.describe()}
		if f.kind == listKind {
			param.Item = f.item.describe()
		}
		params = append(params, param)
	}
	return params
}
